package base

// CatalogMarker is the least second byte of a catalog row, whose first byte is 0. As a multihash
// that would be an identity hash of 128 bytes or more, so no key starts with these two bytes.
const CatalogMarker = 0x80

// IsCatalogRow reports whether the Key of a Row describes a dataset or a denial, and is no saved key.
func IsCatalogRow(key []byte) bool { return len(key) > 1 && key[0] == 0 && key[1] >= CatalogMarker }
