// Sends requests to the node's API, and turns every failure into a sentence.

const REQUEST_TIMEOUT_SECONDS = 10;
const TOKEN_STORAGE_KEY = "keysweep-token";

export class RequestError extends Error {
  /**
   * @param {number} status the HTTP status, or 0 without a response
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY) !== null;
}

/** @param {string} token */
export function setToken(token) {
  // A header value is a byte string, and the node compares the token's UTF-8 bytes.
  sessionStorage.setItem(TOKEN_STORAGE_KEY, String.fromCharCode(...new TextEncoder().encode(token)));
}

/**
 * Rejects only with a RequestError.
 * @template T
 * @param {string} path
 * @param {{method?: string, timeoutSeconds?: number, hasProvider?: boolean}} options
 * @returns {Promise<T>}
 */
export async function fetchJSON(path, { method = "GET", timeoutSeconds = REQUEST_TIMEOUT_SECONDS, hasProvider = true } = {}) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const signal = AbortSignal.timeout(timeoutSeconds * 1000);
  // A cluster with several providers shows the one in the page's own address.
  const provider = new URLSearchParams(location.search).get("provider");
  const query = provider && hasProvider ? `?${new URLSearchParams({ provider })}` : "";
  let response, text;
  try {
    response = await fetch(path + query, { method, signal, headers: token ? { Authorization: `Bearer ${token}` } : {} });
    text = await response.text();
  } catch {
    throw new RequestError(0, signal.aborted ? `The node did not answer within ${timeoutSeconds} s.` : "The connection to the node failed.");
  }
  let body;
  try {
    body = JSON.parse(text);
  } catch {
    throw new RequestError(response.status, `The response is HTTP ${response.status} without JSON.`);
  }
  if (!response.ok) throw new RequestError(response.status, `HTTP ${response.status}: ${body?.error ?? response.statusText}.`);
  return body;
}
