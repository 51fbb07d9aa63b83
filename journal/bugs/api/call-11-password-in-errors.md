# CALL-11: errors printed a password in the `--api` URL

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Five of five commands printed the password when the node did not respond. So did the error for `-api-token=TOKEN`.
- **Cause.** Errors, and the reports of `stats` and `verify`, held the address as it was typed. pflag repeats an unknown argument.
- **Fix.** `RedactAddress` replaces the user name and the password, also in an invalid address. Flag errors omit the value.
- **Cost.** None.
- **Test.** `TestOutputOmitsCredentials`.
