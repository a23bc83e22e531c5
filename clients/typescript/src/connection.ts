// Connect calls with JSON bodies, all on one HTTP/2 connection.
import { once } from "node:events";
import http2 from "node:http2";
import type { TLSSocket } from "node:tls";
import type { Credential } from "./credential.js";
import { encodeEnvelope, readEnvelopes, ResponseBuffer, type Envelope } from "./framing.js";
import { readServerKey } from "./server_key.js";

const SERVICE_PATH = "/wickerline.v1.SettlementService/";
const WINDOW_BYTES = 4 << 20;
const IDLE_TIMEOUT_MS = 30_000;
const PING_INTERVAL_MS = 50;
/** The silence after which a connection is replaced, since a lost route may never report an error. */
const MIN_ABANDON_TIMEOUT_MS = 5000;
const MAX_ABANDON_TIMEOUT_MS = 40_000;
/** A server closes a connection on which it has received nothing for a minute, as during a long download. */
const KEEPALIVE_INTERVAL_MS = 15_000;

/**
 * A connection to one validator: plaintext without credential, otherwise mutual TLS. It keeps no idle process alive.
 */
export class Connection {
  /** The TLS server's Ed25519 key, once the handshake has completed. */
  serverKey: Buffer | undefined;
  /** What serverKey proves, or what a plaintext server claims: "" for an observer, and undefined while unknown. */
  validatorName: string | undefined;
  /** The shortest round trip of a ping. */
  roundTripMs: number | undefined;
  readonly #session: http2.ClientHttp2Session;
  readonly #connected: Promise<void>;
  #error: Error | undefined;
  #callCount = 0;
  #arrivalAtMs = 0;
  /** When the handshake or the unanswered ping began. */
  #waitingSinceMs: number | undefined = performance.now();
  /** The onUploaded callbacks of unanswered requests that were written after the latest ping. */
  readonly #uploadCallbacks = new Set<() => void>();

  readonly #abandonTimeoutMs: number;
  #isAbandoned = false;

  /** If previous was abandoned, the timeout for silence doubles, since a ping may have waited behind a long upload. */
  constructor(url: URL, credential: Credential | undefined, previous?: Connection) {
    const previousTimeoutMs = previous && previous.#isAbandoned ? previous.#abandonTimeoutMs : 0;
    this.#abandonTimeoutMs = Math.min(Math.max(2 * previousTimeoutMs, MIN_ABANDON_TIMEOUT_MS), MAX_ABANDON_TIMEOUT_MS);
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

  /** By how much the unanswered ping exceeds the shortest round trip. */
  get pingDelayMs(): number {
    if (this.#waitingSinceMs === undefined || this.isConnecting) return 0;
    return Math.max(performance.now() - this.#waitingSinceMs - (this.roundTripMs ?? 0), 0);
  }

  /** Returns for how long the server has owed a handshake or a ping reply. Callers that wait poll it, and it pings. */
  measureSilenceMs(): number {
    const nowMs = performance.now();
    if (this.#waitingSinceMs === undefined && nowMs - this.#arrivalAtMs >= PING_INTERVAL_MS && this.isUsable) {
      this.#waitingSinceMs = nowMs;
      const uploadCallbacks = [...this.#uploadCallbacks];
      this.#uploadCallbacks.clear();
      this.#session.ping((error, durationMs) => {
        if (error) return;
        for (const onUploaded of uploadCallbacks) onUploaded();
        this.roundTripMs = Math.min(this.roundTripMs ?? Infinity, durationMs);
        [this.#arrivalAtMs, this.#waitingSinceMs] = [performance.now(), undefined];
      });
    }
    const silenceMs = nowMs - Math.max(this.#waitingSinceMs ?? nowMs, this.#arrivalAtMs);
    this.#isAbandoned ||= silenceMs > this.#abandonTimeoutMs;
    if (this.#isAbandoned) this.#session.destroy(new Error(`no response for ${Math.round(silenceMs)} ms`));
    return silenceMs;
  }

  /**
   * Returns the HTTP status and the body. checkServer runs after the handshake and before anything is sent. onUploaded
   * runs if the server answers a ping that followed the last byte of body.
   */
  async sendRequest(
    method: string,
    body: object,
    signal: AbortSignal,
    checkServer: () => void,
    onUploaded?: () => void,
  ): Promise<{ status: number; text: string }> {
    signal.throwIfAborted();
    if (this.#callCount++ === 0) this.#session.ref();
    try {
      if (this.isConnecting) await Promise.race([this.#connected, once(signal, "abort")]);
      signal.throwIfAborted();
      await this.#connected;
      checkServer();
      return await this.#exchangeMessages(method, body, signal, onUploaded);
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

  /** Returns once the handshake is complete. From then on the connection keeps no process alive. */
  async connectInBackground(): Promise<void> {
    await this.#connected;
    this.#session.unref();
  }

  /** Yields the messages of a server stream, which ends with the connection. onBytes learns of each chunk. */
  async *streamResponses(method: string, body: object, onBytes: (byteCount: number) => void): AsyncGenerator<Envelope> {
    const stream = this.#startRequest(method, "application/connect+json");
    stream.once("response", ({ ":status": status }) => {
      if (status !== 200) stream.destroy(new Error(`${method} was answered with HTTP status ${status}`));
    });
    stream.end(encodeEnvelope(JSON.stringify(body)));
    const keepalive = setInterval(() => this.isUsable && this.#session.ping(() => {}), KEEPALIVE_INTERVAL_MS).unref();
    stream.once("close", () => clearInterval(keepalive));
    try {
      yield* readEnvelopes(stream, onBytes);
    } catch (error) {
      throw this.#error ?? error;
    }
  }

  #startRequest(method: string, contentType: string, signal?: AbortSignal): http2.ClientHttp2Stream {
    const headers = { ":method": "POST", ":path": SERVICE_PATH + method, "content-type": contentType };
    const versions = { "connect-protocol-version": "1", "wickerline-receipt-version": "2" };
    const stream = this.#session.request({ ...headers, ...versions }, { signal });
    return stream.on("error", () => {}); // Its reader reports it. An abort can also come after the last chunk.
  }

  async #exchangeMessages(method: string, body: object, signal: AbortSignal, onUploaded?: () => void) {
    const stream = this.#startRequest(method, "application/json", signal);
    if (onUploaded) {
      stream.once("finish", () => stream.destroyed || this.#uploadCallbacks.add(onUploaded));
      stream.once("close", () => this.#uploadCallbacks.delete(onUploaded));
    }
    let status = 0;
    stream.once("response", (response) => (status = response[":status"] ?? 0)).end(JSON.stringify(body));
    const response = new ResponseBuffer();
    for await (const chunk of stream as AsyncIterable<Buffer>) {
      this.#arrivalAtMs = performance.now();
      response.appendChunk(chunk);
    }
    if (status === 0) throw Object.assign(new Error("the connection ended without a response"), { code: "ECONNRESET" });
    return { status, text: response.decodeText() };
  }
}
