// Answers "is this CID announced?" from the ledger and, on request, from the peers.

import { fetchJSON, RequestError } from "./api.js";
import { formatCount, formatTime, getElement, setText } from "./display.js";

/**
 * @typedef {object} KeyStatus
 * @property {boolean} saved
 * @property {boolean} findable
 * @property {{peer_id: string}[] | null} holders
 * @property {string} next_slot
 * @property {string} [announce_at]
 * @property {{denied_at: string, records_expire_at: string}} [denial]
 *
 * @typedef {object} Verification
 * @property {number} closest_peers
 * @property {number} holders
 * @property {number} holders_with_addr
 * @property {boolean} findable
 */

const VERIFY_TIMEOUT_SECONDS = 120;

/** The submitted CID. A response is shown only while its query is still this object. */
let query = { cid: "" };

/** @param {KeyStatus} status */
function describeStatus(status) {
  const { denial, announce_at } = status;
  if (denial) return `Denied at ${formatTime(denial.denied_at)}. Its last record expires by ${formatTime(denial.records_expire_at)}.`;
  if (!status.saved) return "Not announced: this node has not saved the CID.";
  const holders = formatCount(status.holders?.length ?? 0, "holder");
  if (!status.findable) return `Saved, and not findable yet: ${holders}.${announce_at ? ` Expected by ${formatTime(announce_at)}.` : ""}`;
  return `Announced: ${holders} by the ledger. The next sweep reaches it at ${formatTime(status.next_slot)}.`;
}

/** @param {Verification} verification */
function describeVerification({ findable, holders, holders_with_addr, closest_peers }) {
  return `${findable ? "Findable" : "Not findable"}: ${holders} of the ${closest_peers} closest peers returned the record, ` +
    `${holders_with_addr} with a usable address, at ${formatTime(Date.now())}.`;
}

/**
 * Shows the description of a response, or the error, unless another CID was submitted meanwhile.
 * @param {string} id
 * @param {Promise<string>} description
 */
async function showResult(id, description) {
  const currentQuery = query;
  const text = await description.catch((error) => {
    if (error instanceof RequestError) return `The lookup failed. ${error.message}`;
    throw error;
  });
  if (query === currentQuery) setText(id, text);
}

/** Updates the answer for the submitted CID, if there is one. */
export async function refreshLookup() {
  if (query.cid) await showResult("lookup-result", fetchJSON(`v1/keys/${encodeURIComponent(query.cid)}`).then(describeStatus));
}

getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  query = { cid: /** @type {HTMLInputElement} */ (getElement("cid")).value.trim() };
  const asksPeers = event.submitter?.id === "verify";
  setText("lookup-result", "");
  setText("verify-result", asksPeers ? "Asking the peers…" : "");
  refreshLookup();
  if (!asksPeers) return;
  const options = { method: "POST", timeoutSeconds: VERIFY_TIMEOUT_SECONDS };
  showResult("verify-result", fetchJSON(`v1/verify/${encodeURIComponent(query.cid)}`, options).then(describeVerification));
});
