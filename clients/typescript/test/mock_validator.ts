// A mock validator on loopback.
import { once } from "node:events";
import http2 from "node:http2";
import type { AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { buffer, json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { buildCredential } from "../src/credential.js";
import { encodeEnvelope, readEnvelopes } from "../src/framing.js";
import type { SigningKey } from "../src/index.js";

type Request = Record<string, string>;
/** Returns the response body, or undefined to never answer. A body with a code is an error. */
export type Handler = (method: string, request: Request) => Promise<object> | object | undefined;

export async function listen(
  context: TestContext,
  server: http2.Http2Server | http2.Http2SecureServer,
): Promise<number> {
  server.on("session", (session) => context.after(() => session.destroy()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => void server.close());
  return (server.address() as AddressInfo).port;
}

/** Streams the answers that handle gives to GetBlock. */
async function serveBlockStream(
  request: http2.Http2ServerRequest,
  response: http2.Http2ServerResponse,
  handle: Handler,
) {
  const { value } = await readEnvelopes(Readable.from([await buffer(request)]), () => {}).next();
  for (let height = BigInt(JSON.parse(value.text).from_height); !response.stream.destroyed; height++) {
    const answer = await handle("GetBlock", { height: String(height) });
    if (!answer) return;
    if ("code" in answer) return void response.end(encodeEnvelope(JSON.stringify({ error: answer }), true));
    response.write(encodeEnvelope(JSON.stringify(answer)), () => {});
  }
}

export async function startValidator(context: TestContext, handle: Handler, tlsKey?: SigningKey) {
  const submissions: Request[] = [];
  const server = tlsKey
    ? http2.createSecureServer({
        ...buildCredential("validator", tlsKey),
        requestCert: true,
        rejectUnauthorized: false,
      })
    : http2.createServer();
  server.on("request", async (request: http2.Http2ServerRequest, response: http2.Http2ServerResponse) => {
    const method = request.url.split("/").at(-1)!;
    if (method === "StreamBlocks") return serveBlockStream(request, response, handle);
    const body = (await json(request)) as Request;
    if (method === "Submit") submissions.push(body);
    const answer = await handle(method, body);
    if (answer) response.writeHead("code" in answer ? 400 : 200).end(JSON.stringify(answer));
  });
  return { submissions, address: `${tlsKey ? "https" : "http"}://127.0.0.1:${await listen(context, server)}` };
}
