import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/**
 * A payment hub on the gateway's ISO 20022 interface. It uses only the standard library, and no cryptography.
 * With GATEWAY_URL and GATEWAY_TOKEN in the environment:
 *
 * <pre>
 * java Hub.java send PACS008_FILE
 * java Hub.java receive CURSOR_FILE
 * </pre>
 */
public class Hub {
    private static final HttpClient HTTP_CLIENT = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    /** The reasons for which the ledger rejects an accept, and leaves its hold open. */
    private static final Pattern ACCEPT_REJECTION = Pattern.compile(
            "<AddtlInf>(payer_suspended|payee_suspended|unknown_debit_account|unknown_credit_account|overflow|withdrawn)<");
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final long RETRY_DELAY_MS = 500;

    public static void main(String[] arguments) throws Exception {
        switch (arguments.length == 2 ? arguments[0] : "") {
            case "send" -> sendPayment(Files.readString(Path.of(arguments[1])));
            case "receive" -> receiveEvents(Path.of(arguments[1]));
            default -> throw new IllegalArgumentException("expected send PACS008_FILE or receive CURSOR_FILE");
        }
    }

    /** Returns the body of the response, or null if the request needs a retry. */
    private static Element sendRequest(String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(System.getenv("GATEWAY_URL") + path))
                .header("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN"))
                .header("Content-Type", "application/xml")
                .header("Accept", "application/xml")
                .timeout(REQUEST_TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        try {
            HttpResponse<String> response = HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
            int statusCode = response.statusCode();
            if (statusCode == 200 || statusCode == 202 && ACCEPT_REJECTION.matcher(response.body()).find()) {
                return DocumentBuilderFactory.newInstance().newDocumentBuilder()
                        .parse(new ByteArrayInputStream(response.body().getBytes(StandardCharsets.UTF_8)))
                        .getDocumentElement();
            }
            if (statusCode / 100 == 4 || response.body().contains("<AddtlInf>possible_duplicate<")) {
                throw new IllegalStateException(method + " " + path + ": status " + statusCode + ": " + response.body());
            }
        } catch (IOException error) {
            System.err.println(method + " " + path + " is retried: " + error);
        }
        return null;
    }

    /** Returns the body of the first response that needs no retry. Every request is idempotent, so a retry is safe. */
    private static Element callGateway(String method, String path, String body) throws Exception {
        Element result;
        while ((result = sendRequest(method, path, body)) == null) {
            Thread.sleep(RETRY_DELAY_MS);
        }
        return result;
    }

    /** Returns the text of the first element with name below parent, or "". */
    private static String getText(Element parent, String name) {
        NodeList elements = parent.getElementsByTagName(name);
        return elements.getLength() == 0 ? "" : elements.item(0).getTextContent();
    }

    /** Sends a pacs.008 with one transaction as a hold, and prints its final status. */
    private static void sendPayment(String message) throws Exception {
        Element report = callGateway("POST", "/v1/messages?hold=true", message);
        System.out.println(getText(report, "OrgnlTxId") + " " + getText(report, "TxSts") + " " + getText(report, "Cd"));
    }

    /** Returns the hold's reference, time and decision: RJCT if its details are unreadable or name a sanctioned party. */
    private static String screenHold(Element hold) {
        boolean isRefused = hold.hasAttribute("details_unreadable") || getText(hold, "RmtInf").contains("sanctioned");
        return String.join(" ", hold.getAttribute("hold_reference"), hold.getAttribute("time"), isRefused ? "RJCT" : "ACCP");
    }

    /** Sends a result of screenHold once, and reports whether it needs no retry. A hold that cannot settle is rejected. */
    private static boolean sendDecision(String decision) throws Exception {
        String rejection = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>%s</Cd></Rsn></StsRsnInf>";
        String[] fields = decision.split(" ");
        boolean isAccept = fields[2].equals("ACCP");
        try {
            Element report = answerHold(fields, isAccept ? "<TxSts>ACCP</TxSts>" : rejection.formatted("RR04"));
            if (isAccept && report != null && getText(report, "TxSts").equals("PDNG")) {
                report = answerHold(fields, rejection.formatted("MS03"));
            }
            return report != null && !getText(report, "TxSts").equals("PDNG");
        } catch (IllegalStateException refusal) {
            System.err.println(fields[0] + " stays open for an operator: " + refusal.getMessage());
            return true;
        }
    }

    private static Element answerHold(String[] decisionFields, String status) throws Exception {
        return sendRequest("POST", "/v1/messages?wait=2s", """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
                <GrpHdr><MsgId>%1$s</MsgId><CreDtTm>%2$s</CreDtTm></GrpHdr>
                <TxInfAndSts><OrgnlInstrId>%1$s</OrgnlInstrId>%3$s</TxInfAndSts>
                </FIToFIPmtStsRpt></Document>
                """.formatted(decisionFields[0], decisionFields[1], status));
    }

    /**
     * Screens incoming holds and prints credits. A real hub stores the cursor in the transaction that books the event.
     * The file has the cursor, and then the decisions that need a retry. One is retried per page, so none stops the feed.
     */
    private static void receiveEvents(Path cursorPath) throws Exception {
        var unsent = new ArrayDeque<>(Files.exists(cursorPath) ? Files.readAllLines(cursorPath) : List.of(""));
        String cursor = unsent.remove();
        while (true) {
            String query = URLEncoder.encode(cursor, StandardCharsets.UTF_8) + (unsent.isEmpty() ? "" : "&wait=1s");
            Element page = callGateway("GET", "/v1/events?after=" + query, "");
            List<String> decisions = new ArrayList<>(unsent.isEmpty() ? List.of() : List.of(unsent.remove()));
            for (var node = page.getFirstChild(); node != null; node = node.getNextSibling()) {
                if (!(node instanceof Element event)) {
                    continue;
                }
                String type = event.getAttribute("type");
                if (type.equals("hold") && event.getAttribute("direction").equals("incoming")) {
                    decisions.add(screenHold(event));
                } else if (type.equals("credit")) {
                    System.out.println(String.join(" ", "credit", getText(event, "TxId"), getText(event, "Amt"),
                            getText(event, "Ccy"), event.getAttribute("balance")));
                }
            }
            for (String decision : decisions) {
                if (!sendDecision(decision)) {
                    unsent.add(decision);
                }
            }
            cursor = page.getAttribute("next");
            Path temporaryPath = Files.writeString(Path.of(cursorPath + ".tmp"), cursor + "\n" + String.join("\n", unsent));
            Files.move(temporaryPath, cursorPath, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
