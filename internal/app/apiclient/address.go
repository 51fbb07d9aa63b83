package apiclient

import (
	"net/url"
	"strings"
)

const redactedText = "xxxxx"

// RedactAddress returns a node's address, which may be invalid, without its user name and password.
func RedactAddress(address string) string {
	var scheme string
	if index := strings.Index(address, "://"); index >= 0 {
		scheme, address = address[:index+len("://")], address[index+len("://"):]
	}
	if index := strings.LastIndex(address, "@"); index >= 0 {
		return scheme + redactedText + address[index:]
	}
	// A comma in a password splits a list of addresses before the "@".
	if user, _, hasColon := strings.Cut(address, ":"); hasColon && scheme != "" {
		if _, err := url.Parse(scheme + address); err != nil {
			return scheme + user + ":" + redactedText
		}
	}
	return scheme + address
}
