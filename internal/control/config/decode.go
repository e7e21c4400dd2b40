package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
	"github.com/prometheus/common/model"
)

// DecodeFile decodes the YAML or JSON file at path into target and rejects unknown
// keys. A duration may have days, and a field with the tag unit:"bytes" a unit such
// as GB or GiB. The error for a bad value has its line and key.
func DecodeFile(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	if err := decodeContent(path, content, target); err != nil {
		return errors.Join(checkSpaces(path, string(content)), err)
	}
	return nil
}

// checkSpaces names the first character outside a comment that looks like a space or is
// invisible, and that YAML reads as text. Such characters come with text from a web page.
func checkSpaces(path, content string) error {
	for index, line := range strings.Split(content, "\n") {
		line, _, _ = strings.Cut(line, "#")
		for column, character := range []rune(line) {
			if character > unicode.MaxASCII && unicode.In(character, unicode.Zs, unicode.Cf) {
				return fmt.Errorf("%s:%d: column %d has a non-breaking or other special space (%U), which YAML reads as text: replace it with an ordinary space", path, index+1, column+1, character)
			}
		}
	}
	return nil
}

func decodeContent(path string, content []byte, target any) error {
	file, err := parser.ParseBytes(content, 0)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var body ast.Node
	for _, document := range file.Docs {
		switch {
		case document.Body == nil || document.Body.Type() == ast.NullType || document.Body.Type() == ast.DirectiveType:
		case body != nil:
			return fmt.Errorf(`%s: the keys after a "---" line are a second document, and only one is read`, path)
		default:
			body = document.Body
		}
	}
	if body == nil {
		return nil
	}
	if err := (anchorMap{}).normalize(&body, reflect.StructField{Type: reflect.TypeOf(target)}, ""); err != nil {
		return fmt.Errorf("%s:%w", path, err)
	}
	if err := yaml.NodeToValue(body, target, yaml.Strict()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// anchorMap has the value of each anchor so far, as the file spells it.
type anchorMap map[string]ast.Node

// normalize checks the scalars under node against the type of field, and replaces those
// with units by what the YAML decoder reads. It leaves every other error to the decoder.
func (a anchorMap) normalize(node *ast.Node, field reflect.StructField, key string) (err error) {
	for field.Type.Kind() == reflect.Pointer {
		field.Type = field.Type.Elem()
	}
	switch typed := (*node).(type) {
	case *ast.AnchorNode:
		a[typed.Name.String()] = typed.Value
		return a.normalize(&typed.Value, field, key)
	case *ast.AliasNode:
		value := a[typed.Value.String()]
		if _, isScalar := value.(ast.ScalarNode); isScalar {
			*node = value
			return a.normalize(node, field, key)
		}
	case *ast.SequenceNode:
		for index := 0; field.Type.Kind() == reflect.Slice && index < len(typed.Values) && err == nil; index++ {
			err = a.normalize(&typed.Values[index], reflect.StructField{Type: field.Type.Elem()}, fmt.Sprintf("%s[%d]", key, index))
		}
	case *ast.MappingNode:
		for _, pair := range typed.Values {
			name := pair.Key.GetToken().Value
			if pair.Key.IsMergeKey() {
				err = cmp.Or(err, a.normalize(&pair.Value, field, key))
			} else if child, found := findField(field.Type, name); found {
				err = cmp.Or(err, a.normalize(&pair.Value, child, strings.TrimPrefix(key+"."+name, ".")))
			}
		}
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.InfinityNode, *ast.NanNode:
		source := typed.GetToken()
		if *node, err = convertScalar(typed, field); err != nil {
			return fmt.Errorf("%d: %s: %q %w", source.Position.Line, cmp.Or(key, "the file"), source.Value, err)
		}
	}
	return err
}

// findField returns the field of container that the key name sets.
func findField(container reflect.Type, name string) (reflect.StructField, bool) {
	if container.Kind() == reflect.Struct {
		for _, field := range reflect.VisibleFields(container) {
			tagName, _, _ := strings.Cut(cmp.Or(field.Tag.Get("yaml"), field.Tag.Get("json")), ",")
			if cmp.Or(tagName, strings.ToLower(field.Name)) == name {
				return field, true
			}
		}
	}
	return reflect.StructField{}, false
}

// convertScalar returns scalar in the form that the decoder reads into field.
func convertScalar(scalar ast.Node, field reflect.StructField) (ast.Node, error) {
	source := scalar.GetToken()
	switch value := reflect.New(field.Type); {
	case field.Type == reflect.TypeFor[time.Duration]():
		duration, err := parseDuration(source.Value)
		return ast.String(token.String(duration.String(), source.Origin, source.Position)), err
	case field.Tag.Get("unit") == "bytes" && scalar.Type() == ast.StringType:
		size, err := humanize.ParseBytes(source.Value)
		// A comma could separate thousands or decimals.
		if err != nil || size > math.MaxInt64 || strings.Contains(source.Value, ",") {
			return nil, errors.New("must be a size such as 500GB, 1.5TiB or a number of bytes")
		}
		return ast.Integer(token.New(strconv.FormatUint(size, 10), source.Origin, source.Position)), nil
	case yaml.NodeToValue(scalar, value.Interface()) != nil || value.Elem().CanInt() && !isWhole(scalar):
		return nil, errors.New("must be " + describeKind(value.Elem()))
	}
	return scalar, nil
}

// parseDuration accepts Go's units with fractions, and whole days, weeks and years.
func parseDuration(text string) (time.Duration, error) {
	if duration, err := time.ParseDuration(text); err == nil {
		return duration, nil
	}
	if duration, err := model.ParseDuration(text); err == nil {
		return time.Duration(duration), nil
	}
	return 0, errors.New("must be a duration such as 500ms, 1.5s, 90m or 7d12h")
}

// isWhole is false for a fraction, which the YAML decoder would truncate.
func isWhole(scalar ast.Node) bool {
	var number float64
	return yaml.NodeToValue(scalar, &number) != nil || number == math.Trunc(number)
}

func describeKind(value reflect.Value) string {
	switch {
	case value.CanInt():
		return "a whole number"
	case value.CanUint():
		return "a whole number from 0"
	case value.CanFloat():
		return "a number"
	case value.Kind() == reflect.Bool:
		return "true or false"
	case value.Kind() == reflect.Slice:
		return "a list, such as [a, b]"
	}
	return "a mapping of keys to values"
}
