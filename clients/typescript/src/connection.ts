// Unary Connect calls with JSON bodies, all on one HTTP/2 connection.
import { once } from "node:events";
import http2 from "node:http2";
import type { TLSSocket } from "node:tls";
import type { Credential } from "./credential.js";
import { requireProof } from "./errors.js";
import { readServerKey } from "./server_key.js";

const SERVICE_PATH = "/wickerline.v1.SettlementService/";
const MAX_RESPONSE_BYTES = 24 << 20;
/** Bounds the objects that JSON.parse allocates. A full page of entries with memos of commas has fewer. */
const MAX_JSON_SEPARATORS = 1 << 20;
const [COMMA, OPENING_BRACKET, OPENING_BRACE] = Buffer.from(",[{");
const WINDOW_BYTES = 4 << 20;
const IDLE_TIMEOUT_MS = 30_000;
const PING_INTERVAL_MS = 50;
/** The silence after which a connection is replaced, since a lost route may never report an error. */
const ABANDON_TIMEOUT_MS = 5000;

function countSeparators(json: Buffer): number {
  let count = 0;
  for (let index = 0; index < json.length; index++) {
    if (json[index] === COMMA || json[index] === OPENING_BRACKET || json[index] === OPENING_BRACE) count++;
  }
  return count;
}

/**
 * A connection to one validator: plaintext without credential, otherwise mutual TLS. It keeps no idle process alive.
 */
export class Connection {
  /** The TLS server's Ed25519 key, once waitUntilConnected has returned. */
  serverKey: Buffer | undefined;
  /** The shortest round trip of a ping. */
  roundTripMs: number | undefined;
  readonly #session: http2.ClientHttp2Session;
  readonly #connected: Promise<void>;
  #error: Error | undefined;
  #callCount = 0;
  #arrivalAtMs = 0;
  /** When the handshake or the unanswered ping began. */
  #waitingSinceMs: number | undefined = performance.now();

  constructor(url: URL, credential: Credential | undefined) {
    // There is no certificate authority: the caller compares serverKey with the consensus keys.
    const tlsOptions = credential && ({ ...credential, minVersion: "TLSv1.3", rejectUnauthorized: false } as const);
    const settings = { enablePush: false, initialWindowSize: WINDOW_BYTES };
    const session = http2.connect(url, { ...tlsOptions, settings, maxSessionMemory: 256 });
    this.#session = session;
    session.on("error", (error) => (this.#error ??= error));
    session.setTimeout(IDLE_TIMEOUT_MS, () => this.#callCount === 0 && session.destroy());
    this.#connected = new Promise((resolve, reject) => {
      session.once("close", () => reject(this.#error ?? new Error("the connection was closed")));
      session.once("connect", (_, socket) => {
        const certificate = credential && (socket as TLSSocket).getPeerX509Certificate(); // It works only once.
        if (certificate) this.serverKey = readServerKey(certificate);
        if (!session.destroyed) session.setLocalWindowSize(WINDOW_BYTES);
        this.#waitingSinceMs = undefined;
        resolve();
      });
    });
    this.#connected.catch(() => {}); // Each call reports it.
  }

  get isUsable(): boolean {
    return !this.#session.closed && !this.#session.destroyed;
  }

  get isConnecting(): boolean {
    return this.#session.connecting;
  }

  /** Whether TCP has connected. The TLS handshake may still be in progress. */
  get isAccepted(): boolean {
    return this.isUsable && !this.#session.socket.connecting;
  }

  /** Returns for how long the server has owed a handshake or a ping reply. Callers that wait poll it, and it pings. */
  measureSilenceMs(): number {
    const nowMs = performance.now();
    if (this.#waitingSinceMs === undefined && nowMs - this.#arrivalAtMs >= PING_INTERVAL_MS && this.isUsable) {
      this.#waitingSinceMs = nowMs;
      this.#session.ping((error, durationMs) => {
        if (error) return;
        this.roundTripMs = Math.min(this.roundTripMs ?? Infinity, durationMs);
        [this.#arrivalAtMs, this.#waitingSinceMs] = [performance.now(), undefined];
      });
    }
    const silenceMs = nowMs - Math.max(this.#waitingSinceMs ?? nowMs, this.#arrivalAtMs);
    if (silenceMs > ABANDON_TIMEOUT_MS) this.#session.destroy(new Error(`no response for ${Math.round(silenceMs)} ms`));
    return silenceMs;
  }

  /** Returns the HTTP status and the body. checkServer runs after the handshake and before anything is sent. */
  async sendRequest(
    method: string,
    body: object,
    signal: AbortSignal,
    checkServer: () => void,
  ): Promise<{ status: number; text: string }> {
    signal.throwIfAborted();
    if (this.#callCount++ === 0) this.#session.ref();
    try {
      if (this.isConnecting) await Promise.race([this.#connected, once(signal, "abort")]);
      signal.throwIfAborted();
      await this.#connected;
      checkServer();
      return await this.#exchangeMessages(method, body, signal);
    } catch (error) {
      throw this.#error ?? (signal.aborted ? signal.reason : error);
    } finally {
      if (--this.#callCount === 0 && this.isConnecting) this.close();
      else if (this.#callCount === 0) this.#session.unref();
    }
  }

  close(): void {
    this.#session.destroy();
  }

  closeWhenIdle(): void {
    this.#session.close();
  }

  async #exchangeMessages(method: string, body: object, signal: AbortSignal) {
    const headers = { ":method": "POST", ":path": SERVICE_PATH + method, "content-type": "application/json" };
    const stream = this.#session.request({ ...headers, "connect-protocol-version": "1" }, { signal });
    stream.on("error", () => {}); // The loop below reports it. An abort can also come after the last chunk.
    let status = 0;
    stream.once("response", (response) => (status = response[":status"] ?? 0)).end(JSON.stringify(body));
    const chunks: Buffer[] = [];
    let [byteCount, separatorCount] = [0, 0];
    for await (const chunk of stream as AsyncIterable<Buffer>) {
      this.#arrivalAtMs = performance.now();
      byteCount += chunk.length;
      requireProof(byteCount <= MAX_RESPONSE_BYTES, `response exceeds ${MAX_RESPONSE_BYTES} bytes`);
      separatorCount += countSeparators(chunk);
      requireProof(separatorCount <= MAX_JSON_SEPARATORS, `response exceeds ${MAX_JSON_SEPARATORS} JSON values`);
      chunks.push(chunk);
    }
    if (status === 0) throw Object.assign(new Error("the connection ended without a response"), { code: "ECONNRESET" });
    return { status, text: Buffer.concat(chunks).toString() };
  }
}
