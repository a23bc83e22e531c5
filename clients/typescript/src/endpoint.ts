// Unary Connect calls with JSON bodies: plaintext on loopback, mutual TLS elsewhere.
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import type { TLSSocket } from "node:tls";
import type { buildCredential } from "./credential.js";
import { RefusalError, requireFormat, requireProof, VerificationError } from "./errors.js";

const SERVICE_PATH = "/wickerline.v1.SettlementService/";
const MAX_RESPONSE_BYTES = 24 << 20;
/** The Connect codes with which the same request fails on every validator. */
const FINAL_CODES = ["invalid_argument", "permission_denied", "unauthenticated", "failed_precondition"];

/** The server's key is no known consensus key. It may belong to a later epoch. */
export class UnknownServerError extends VerificationError {
  override name = "UnknownServerError";
}

export interface CallOptions {
  timeoutMs: number;
  /** Decides, before the request is sent, whether a TLS server's Ed25519 key is acceptable. */
  isTrustedKey: (key: Buffer) => boolean;
}

/** One validator's API. */
export class Endpoint {
  readonly #url: URL;
  readonly #agent: http.Agent;

  constructor(address: string, credential: ReturnType<typeof buildCredential>) {
    const [, scheme, host, port] = /^(?:(https?):\/\/)?([^/]+):(\d+)\/?$/.exec(address) ?? [];
    requireFormat(host, `endpoint ${JSON.stringify(address)} must be HOST:PORT, optionally after http:// or https://`);
    const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(host);
    requireFormat(
      isLoopback || scheme !== "http",
      `endpoint ${JSON.stringify(address)} is not on loopback, so it requires https://`,
    );
    this.#url = new URL(`${scheme ?? (isLoopback ? "http" : "https")}://${host}:${port}`);
    // There is no certificate authority: checkServer pins the key. A resumed session would hide it.
    const tlsOptions = {
      ...credential,
      minVersion: "TLSv1.3",
      rejectUnauthorized: false,
      maxCachedSessions: 0,
    } as const;
    this.#agent = this.#usesTls
      ? new https.Agent({ keepAlive: true, ...tlsOptions })
      : new http.Agent({ keepAlive: true });
  }

  get #usesTls(): boolean {
    return this.#url.protocol === "https:";
  }

  /** Returns the response, which is untrusted. It throws a RefusalError only if a retry cannot help. */
  async callMethod<Response>(
    method: string,
    body: object,
    { timeoutMs, isTrustedKey }: CallOptions,
  ): Promise<Response> {
    const request = (this.#usesTls ? https : http).request(new URL(SERVICE_PATH + method, this.#url), {
      method: "POST",
      agent: this.#agent,
      headers: { "content-type": "application/json", "connect-protocol-version": "1" },
      signal: AbortSignal.timeout(Math.ceil(timeoutMs)),
    });
    request.once("socket", (socket) => {
      const sendBody = () => {
        const error = this.#usesTls ? this.#checkServer(socket as TLSSocket, isTrustedKey) : undefined;
        if (error) request.destroy(error);
        else request.end(JSON.stringify(body));
      };
      if (this.#usesTls && !request.reusedSocket) socket.once("secureConnect", sendBody);
      else sendBody();
    });
    request.on("error", () => {}); // After the headers, readJson reports the failure.
    const [response] = (await once(request, "response")) as [http.IncomingMessage];
    const message = await readJson(response);
    if (response.statusCode === 200) return message as Response;
    const [code, text] = [String(message.code), String(message.message)];
    throw FINAL_CODES.includes(code)
      ? new RefusalError(this.#url.origin, code, text)
      : new Error(`${this.#url.origin} answered ${code}: ${text}`);
  }

  #checkServer(socket: TLSSocket, isTrustedKey: CallOptions["isTrustedKey"]): Error | undefined {
    const publicKey = socket.getPeerX509Certificate()?.publicKey;
    const isTrusted =
      publicKey?.asymmetricKeyType === "ed25519" &&
      isTrustedKey(publicKey.export({ type: "spki", format: "der" }).subarray(-32));
    return isTrusted ? undefined : new UnknownServerError(`${this.#url.origin} does not hold a known consensus key`);
  }

  closeConnections(): void {
    this.#agent.destroy();
  }
}

async function readJson(response: http.IncomingMessage): Promise<Record<string, unknown>> {
  const chunks: Buffer[] = [];
  let byteCount = 0;
  for await (const chunk of response as AsyncIterable<Buffer>) {
    byteCount += chunk.length;
    requireProof(byteCount <= MAX_RESPONSE_BYTES, `response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    chunks.push(chunk);
  }
  return JSON.parse(Buffer.concat(chunks).toString());
}
