package client

// FileRules names the content of a firm's payment files that `wickerline import` does not know. Unknown content that
// no rule names makes a file invalid, since it may say not to pay.
type FileRules struct {
	// IgnoredColumns holds names of CSV columns. Letter case, spaces, hyphens and underscores make no difference.
	IgnoredColumns []string `toml:"ignore_columns,omitempty"`
	// IgnoredTitles holds rows above the header row of a CSV file. Each number in one matches any number.
	IgnoredTitles []string `toml:"ignore_titles,omitempty"`
	// IgnoredElements holds absolute paths in the envelope of an XML file, such as /File/Header/Reference or
	// /File/@version. A path does not cover the elements below it.
	IgnoredElements []string `toml:"ignore_elements,omitempty"`
	// RequiredValues holds the value, in any letter case, that a column must have in every row, or that a path must
	// have in every envelope with that root element.
	RequiredValues map[string]string `toml:"require_values,omitempty"`
}
