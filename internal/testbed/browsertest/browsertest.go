// Package browsertest renders a page in headless Chromium for tests, and measures its layout.
package browsertest

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

// Viewport widths in CSS pixels.
const (
	PhoneWidth   = 390
	DesktopWidth = 1280
)

const (
	minFontSize = 11
	// minContrast is level AA of WCAG 2 for small text.
	minContrast = 4.5
	framePath   = "/browsertest"
	// frameFormat takes the width and the awaited text. Chromium's window is at least 500 px wide, so the page gets its
	// viewport from a frame.
	frameFormat = `<!doctype html><iframe src="/" style="width: %dpx; height: 900px; border: 0"></iframe><pre></pre>
<script>
// The times count from the frame's load. On a busy machine the browser's time advances before that.
const runAfterLoad = (callback, delayMs) => addEventListener("load", () => setTimeout(callback, delayMs));
runAfterLoad(() => frames[0].document.querySelector("button")?.focus(), 1200);
runAfterLoad(function selectText() {
  const text = frames[0].document.querySelector("h1 span")?.firstChild;
  if (text) frames[0].getSelection().setBaseAndExtent(text, 0, text, text.length);
  else setTimeout(selectText, 50);
}, 1250);
runAfterLoad(function measurePage() {
  const view = frames[0], root = view.document.documentElement;
  if (!root.textContent.includes(%q)) return setTimeout(measurePage, 50);
  const visible = [root, ...root.querySelectorAll("body *")].filter((element) => element.getClientRects().length);
  const isClipped = (element) => element.scrollWidth > element.clientWidth + 1 && !element.hasAttribute("tabindex") &&
    (element === root || element instanceof view.HTMLElement && view.getComputedStyle(element).overflowX !== "visible");
  const hasText = (element) => [...element.childNodes].some((node) => node.nodeName === "#text" && node.data.trim());
  const getFontSize = (element) =>
    parseFloat(view.getComputedStyle(element).fontSize) * (element.getScreenCTM?.().a ?? 1);
  const getStyles = (element) => element ? [view.getComputedStyle(element), ...getStyles(element.parentElement)] : [];
  const parseColor = (text) => text.match(/[\d.]+/g).map(Number);
  const getLuminance = (color) => [0.2126, 0.7152, 0.0722].reduce((sum, weight, index) => sum + weight *
    (color[index] <= 10 ? color[index] / 255 / 12.92 : ((color[index] / 255 + 0.055) / 1.055) ** 2.4), 0);
  const getContrast = (element) => {
    const styles = getStyles(element), opacity = styles.reduce((product, style) => product * style.opacity, 1);
    const background = styles.map((style) => parseColor(style.backgroundColor)).find((color) => color[3] !== 0) ??
      [255, 255, 255];
    const text = parseColor(element instanceof view.SVGElement ? styles[0].fill : styles[0].color)
      .map((value, index) => opacity * value + (1 - opacity) * background[index]);
    const luminances = [text, background].map((color) => getLuminance(color) + 0.05);
    return Math.max(...luminances) / Math.min(...luminances);
  };
  view.document.activeElement.dataset.focused = "true";
  root.dataset.selection = view.getSelection();
  document.querySelector("pre").textContent = JSON.stringify({
    html: root.outerHTML,
    clippedElements: visible.filter(isClipped).map((element) => element.outerHTML.slice(0, 120)),
    smallestFontSize: Math.min(...visible.filter(hasText).map(getFontSize)),
    lowestContrast: Math.min(...visible.filter(hasText).map(getContrast)),
  });
}, 2500);
</script>`
)

var resultPattern = regexp.MustCompile(`(?s)<pre>(.+?)</pre>`)

// RenderPage returns the document that handler serves at "/", after 2.5 s of the browser's time in a viewport of
// width. The first button gets the keyboard focus after 1.2 s, and the element that has it at the end is marked with
// data-focused. The text of the heading's span is selected then, and data-selection has the selection at the end.
// It fails the test if any text is below minFontSize or minContrast, or if any content needs horizontal
// scrolling outside a region that declares this by a tabindex. It skips the test in the quick tier or without a browser.
func RenderPage(t testing.TB, handler http.Handler, width int) string {
	t.Helper()
	return RenderPageWithText(t, handler, width, "")
}

// RenderPageWithText is RenderPage that also waits until the page has text. On a busy machine, the browser's
// time advances while a response is on its way.
func RenderPageWithText(t testing.TB, handler http.Handler, width int, text string) string {
	t.Helper()
	budgetMs := 10_000
	if text != "" {
		budgetMs = 120_000
	}
	browser := FindBrowser(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == framePath {
			fmt.Fprintf(w, frameFormat, width, text)
			return
		}
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		for name := range response.Header() { // The page keeps its content security policy, but may be framed.
			w.Header().Set(name, strings.ReplaceAll(response.Header().Get(name), "frame-ancestors 'none'", ""))
		}
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	}))
	defer server.Close()
	arguments := strings.Fields("--headless --disable-gpu --no-first-run --disable-background-networking " +
		"--disable-component-update --disable-sync --hide-scrollbars --dump-dom --virtual-time-budget=" +
		strconv.Itoa(budgetMs))
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	output, err := exec.CommandContext(t.Context(), browser,
		slices.Concat(arguments, []string{"--user-data-dir=" + t.TempDir(), server.URL + framePath})...).Output()
	require.NoError(t, err)
	match := resultPattern.FindSubmatch(output)
	require.NotNil(t, match, "the browser's output has no result: %s", output)
	var page struct {
		HTML             string   `json:"html"`
		ClippedElements  []string `json:"clippedElements"`
		SmallestFontSize float64  `json:"smallestFontSize"`
		LowestContrast   float64  `json:"lowestContrast"`
	}
	require.NoError(t, json.Unmarshal([]byte(html.UnescapeString(string(match[1]))), &page))
	require.Empty(t, page.ClippedElements, "elements that do not fit a width of %d px", width)
	require.GreaterOrEqual(t, page.SmallestFontSize, float64(minFontSize), "font size at a width of %d px", width)
	require.GreaterOrEqual(t, page.LowestContrast, minContrast, "contrast of text")
	return page.HTML
}

// FindBrowser returns the path of Chromium. It skips the test in the quick tier or without one.
func FindBrowser(t testing.TB) string {
	t.Helper()
	testtier.SkipIfQuick(t, "the test runs a browser")
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skipf("none of %q is on PATH", names)
	return ""
}
