package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// The values of --output.
const (
	formatTable = "table"
	formatJSON  = "json"
	formatYAML  = "yaml"
)

// formatFlag is a pflag.Value that accepts one of a command's output formats.
type formatFlag struct {
	value   string
	allowed []string
}

func (f *formatFlag) String() string { return f.value }

func (f *formatFlag) Type() string { return "format" }

func (f *formatFlag) Set(value string) error {
	if !slices.Contains(f.allowed, value) {
		return fmt.Errorf("expected one of %s", strings.Join(f.allowed, ", "))
	}
	f.value = value
	return nil
}

// addFormatFlag adds --output with the formats table, json and extraFormats.
func addFormatFlag(command *cobra.Command, extraFormats ...string) *formatFlag {
	format := &formatFlag{value: formatTable, allowed: append([]string{formatTable, formatJSON}, extraFormats...)}
	command.Flags().VarP(format, "output", "o", "output format: "+strings.Join(format.allowed, ", "))
	// Registration fails only for a missing flag.
	_ = command.RegisterFlagCompletionFunc("output", cobra.FixedCompletions(format.allowed, cobra.ShellCompDirectiveNoFileComp))
	return format
}

// escapeText replaces the characters that a terminal would interpret, such as
// ESC and bidirectional overrides, with Go escape sequences.
func escapeText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) || character == unicode.ReplacementChar }) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// printLine formats and escapes one line.
func printLine(output io.Writer, format string, arguments ...any) {
	fmt.Fprintln(output, escapeText(fmt.Sprintf(format, arguments...)))
}

// table aligns escaped cells in columns. Call Flush after the last row.
type table struct{ *tabwriter.Writer }

func newTable(output io.Writer, headings ...any) table {
	created := table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		created.addRow(headings...)
	}
	return created
}

// addRow prints an empty cell as "-", so that each row splits into the same number of fields.
func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		switch value := cell.(type) {
		case string:
			texts[index] = value
		case []string:
			texts[index] = strings.Join(value, ",")
		case bool:
			texts[index] = map[bool]string{true: "yes", false: "no"}[value]
		default:
			texts[index] = fmt.Sprint(value)
		}
		texts[index] = escapeText(texts[index])
		if texts[index] == "" {
			texts[index] = "-"
		}
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// jsonOptions gives the API's field names, and includes false, zero and empty values.
var jsonOptions = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// printJSON prints a protobuf message, or any other value by encoding/json.
func printJSON(output io.Writer, value any) (err error) {
	var encoded []byte
	if message, isMessage := value.(proto.Message); isMessage {
		encoded, err = jsonOptions.Marshal(message)
	} else {
		encoded, err = json.Marshal(value)
	}
	if err != nil {
		return err
	}
	var indented bytes.Buffer // protojson's own whitespace is deliberately unstable.
	if err := json.Indent(&indented, encoded, "", "  "); err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, indented.String())
	return err
}

// summarizeNames joins the first names and counts the rest of totalCount.
func summarizeNames(names []string, totalCount int) string {
	const maximumNameCount = 20
	shown := names[:min(len(names), maximumNameCount)]
	if totalCount > len(shown) {
		return fmt.Sprintf("%s and %d more", strings.Join(shown, ", "), totalCount-len(shown))
	}
	return strings.Join(shown, ", ")
}

// formatCount returns, for example, "1 switch" or "2 switches".
func formatCount[Count int | uint32 | uint64](count Count, noun string) string {
	switch {
	case count == 1:
	case strings.HasSuffix(noun, "ch"):
		noun += "es"
	default:
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}
