import { Connection } from "./connection.js";
import type { Credential } from "./credential.js";
import { PrunedError, RefusalError, requireFormat, VerificationError } from "./errors.js";
import type { Envelope } from "./framing.js";

/** The Connect codes with which the same request fails on every validator. */
const FINAL_CODES = ["invalid_argument", "permission_denied", "unauthenticated"];
const MIN_RESPONSE_TIMEOUT_MS = 100;
const MIN_HANDSHAKE_TIMEOUT_MS = 300;
const MIN_DEMOTION_MS = 1000;
const MAX_DEMOTION_MS = 30_000;
/** The delay between two deliberate reconnections doubles from the first to the second. */
const MIN_RECONNECT_DELAY_MS = 25;
const MAX_RECONNECT_DELAY_MS = 4000;

/** The server's key is no known consensus key. It may belong to a later epoch. */
export class UnknownServerError extends VerificationError {
  override name = "UnknownServerError";
}

/** A server states that it cannot serve the request now, as an observer does for every submission. */
export class UnavailableError extends Error {}

/** A server states that the firm has exceeded one of its limits, so a later request can succeed. */
export class OverloadError extends Error {}

/** A validator states that the batch's deadline precedes the block time. */
export class BatchExpiredError extends Error {}

const ERROR_CLASSES = new Map<string, new (message: string) => Error>([
  ["failed_precondition", BatchExpiredError],
  ["out_of_range", PrunedError],
  ["unavailable", UnavailableError],
  ["resource_exhausted", OverloadError],
]);

export interface CallHooks {
  onUploaded?: (() => void) | undefined;
  /** Receives the connection that has carried a successful response. */
  onAnswered?: (connection: Connection) => void;
}

export function isLoopbackHost(host: string): boolean {
  return /^(localhost|127(\.\d+){3}|\[::1\])$/.test(host);
}

/** Returns the URL of address: plaintext on loopback unless it says https://, and mutual TLS elsewhere. */
export function parseEndpoint(address: string): URL {
  const [, scheme, host = "", port = ""] = /^(?:(https?):\/\/)?([^/@?#\\]+):([1-9]\d*)\/?$/.exec(address) ?? [];
  const url = `${scheme ?? (isLoopbackHost(host) ? "http" : "https")}://${host}:${port}`;
  const quoted = JSON.stringify(address);
  requireFormat(
    URL.canParse(url),
    `endpoint ${quoted} must be HOST:PORT, with a port from 1 to 65535, optionally after http:// or https://`,
  );
  requireFormat(
    isLoopbackHost(host) || scheme !== "http",
    `endpoint ${quoted} is not on loopback, so it requires https://`,
  );
  return new URL(url);
}

/** One validator's API and its health. Its unary calls share one connection. */
export class Endpoint {
  /** The distance that the validators have reported, until a ping measures it. */
  estimatedRoundTripMs = 0;
  /** Until this time, on the clock of performance.now, other endpoints come first. */
  demotedUntilMs = 0;
  /** The same for submissions only. */
  submissionDemotedUntilMs = 0;
  /** Until this time, a call that has one answer waits only briefly for this endpoint's. */
  unresponsiveUntilMs = 0;
  /** When checkSilence was last true. */
  silentAtMs = -Infinity;
  /** When the server last refused a GetBlock call as overloaded. That call shares its limit with streams. */
  blockReadRefusedAtMs = -Infinity;
  /** Whether it is among the endpoints of the options, and not only published. */
  isConfigured = false;
  readonly #credential: Credential | undefined;
  #connection: Connection | undefined;
  readonly #streamConnections = new Set<Connection>();
  #demotionCount = 0;
  #reconnectCount = 0;
  #reconnectAtMs = -Infinity;
  #spare: Endpoint | undefined;

  constructor(
    readonly url: URL,
    credential: Credential | undefined,
  ) {
    this.#credential = url.protocol === "https:" ? credential : undefined;
  }

  /** Returns the response, which is untrusted. isTrustedKey decides about a TLS server before the request is sent. */
  async callMethod<Response>(
    method: string,
    body: object,
    signal: AbortSignal,
    isTrustedKey: (key: Buffer) => boolean,
    { onUploaded, onAnswered }: CallHooks = {},
  ): Promise<Response> {
    signal.throwIfAborted();
    // A rotation drops no connection, and only a new handshake shows the server's new key.
    if (this.#connection?.serverKey && !isTrustedKey(this.#connection.serverKey)) this.#connection.closeWhenIdle();
    if (!this.#connection?.isUsable) this.#connection = new Connection(this.url, this.#credential, this.#connection);
    const [connection, { origin }] = [this.#connection, this.url];
    const checkServer = () => this.#checkServer(connection, isTrustedKey);
    const { status, text } = await connection
      .sendRequest(method, body, signal, checkServer, onUploaded)
      .catch((error) => {
        throw this.#explainError(error);
      });
    if (!text.startsWith("{")) throw new Error(`${origin} answered ${method} with HTTP status ${status} and no JSON`);
    const message = JSON.parse(text);
    if (status === 200) {
      onAnswered?.(connection);
      return message;
    }
    const error = this.#buildStatusError(message);
    if (method === "GetBlock" && error instanceof OverloadError) this.blockReadRefusedAtMs = performance.now();
    if (error instanceof UnavailableError && this.isConfigured && connection.isUsable && this.#admitReconnection()) {
      connection.closeWhenIdle(); // A load balancer may give the next connection to a ready validator.
    }
    throw error;
  }

  /**
   * Returns an endpoint with the same URL and a connection of its own, which a load balancer may give to another
   * validator. Concurrent calls share it. One for which isUsed is true is replaced, or the result is undefined if that is
   * not yet allowed.
   */
  findSpare(isUsed: (spare: Endpoint) => boolean): Endpoint | undefined {
    if (this.#spare && !isUsed(this.#spare)) return this.#spare;
    if (!this.#admitReconnection()) return undefined;
    if (this.#spare && this.#spare.#connection !== this.#connection) this.#spare.#connection?.closeWhenIdle();
    return (this.#spare = new Endpoint(this.url, this.#credential));
  }

  /**
   * Shares the connection of answered if that is the spare. The own one has an overdue request. The spare stays, for
   * the other calls that wait on the earlier connection.
   */
  adoptSpare(answered: Endpoint): void {
    if (answered !== this.#spare || answered.#connection === this.#connection) return;
    if (this.checkSilence()) this.#connection?.close();
    else this.#connection?.closeWhenIdle();
    this.#connection = answered.#connection;
  }

  #admitReconnection(): boolean {
    const nowMs = performance.now();
    if (nowMs < this.#reconnectAtMs) return false;
    if (nowMs > this.#reconnectAtMs + MAX_DEMOTION_MS) this.#reconnectCount = 0;
    this.#reconnectAtMs =
      nowMs + Math.min(MIN_RECONNECT_DELAY_MS * 2 ** this.#reconnectCount++, MAX_RECONNECT_DELAY_MS);
    return true;
  }

  /**
   * Is callMethod for a server stream, which lasts until signal aborts. It has a connection of its own, so that its
   * backlog delays no other call, and ends with it.
   */
  async openStream<Response>(
    method: string,
    body: object,
    signal: AbortSignal,
    isTrustedKey: (key: Buffer) => boolean,
    onBytes: (byteCount: number) => void,
  ): Promise<AsyncGenerator<Response>> {
    signal.throwIfAborted();
    const connection = new Connection(this.url, this.#credential);
    this.#streamConnections.add(connection);
    const closeConnection = () => {
      this.#streamConnections.delete(connection);
      connection.close();
    };
    signal.addEventListener("abort", closeConnection);
    try {
      await connection.connectInBackground();
      this.#checkServer(connection, isTrustedKey);
    } catch (error) {
      closeConnection();
      throw this.#explainError(error as Error);
    }
    return this.#parseResponses(connection.streamResponses(method, body, onBytes));
  }

  get streamCount(): number {
    return this.#streamConnections.size;
  }

  /** The measured round trip, or else its estimate. */
  get roundTripMs(): number {
    return this.#connection?.roundTripMs ?? this.estimatedRoundTripMs;
  }

  get pingDelayMs(): number {
    return this.#connection?.pingDelayMs ?? 0;
  }

  get isPlaintext(): boolean {
    return this.url.protocol === "http:";
  }

  /** That of the current connection. */
  get validatorName(): string | undefined {
    return this.#connection?.isUsable ? this.#connection.validatorName : undefined;
  }

  /** Whether the server has accepted a TCP connection, and has not recently left a call without its second answer. */
  get isReachable(): boolean {
    return this.#connection?.isAccepted === true && performance.now() >= this.unresponsiveUntilMs;
  }

  /** Reports whether the validator's process or the route to it seems frozen. Callers poll it while they wait. */
  checkSilence(): boolean {
    const connection = this.#connection;
    if (!connection) return false;
    const minTimeoutMs = connection.roundTripMs === undefined ? MIN_HANDSHAKE_TIMEOUT_MS : MIN_RESPONSE_TIMEOUT_MS;
    const isSilent = connection.measureSilenceMs() > minTimeoutMs + 3 * this.roundTripMs;
    if (isSilent) this.silentAtMs = performance.now();
    return isSilent;
  }

  /** The failures of concurrent calls count as one. */
  recordFailure(): void {
    if (performance.now() < this.demotedUntilMs) return;
    this.demotedUntilMs = performance.now() + Math.min(MIN_DEMOTION_MS * 2 ** this.#demotionCount++, MAX_DEMOTION_MS);
  }

  /** Ends the backoff, but no demotion in progress: a validator that answers one kind of call may fail another. */
  recordSuccess(): void {
    if (performance.now() > this.demotedUntilMs + MAX_DEMOTION_MS) this.#demotionCount = 0;
  }

  closeConnection(): void {
    this.#connection?.close();
    this.#spare?.closeConnection();
    for (const connection of this.#streamConnections) connection.close();
  }

  #checkServer({ serverKey }: Connection, isTrustedKey: (key: Buffer) => boolean): void {
    if (!this.#credential || (serverKey && isTrustedKey(serverKey))) return;
    throw new UnknownServerError(`${this.url.origin} does not hold a known consensus key`);
  }

  async *#parseResponses<Response>(envelopes: AsyncGenerator<Envelope>): AsyncGenerator<Response> {
    let status: { error?: object } | undefined;
    try {
      for await (const { isEnd, text } of envelopes) {
        if (!isEnd) {
          yield JSON.parse(text);
          continue;
        }
        status = JSON.parse(text);
        break;
      }
    } catch (error) {
      throw this.#explainError(error as Error);
    }
    if (status?.error) throw this.#buildStatusError(status.error);
  }

  #buildStatusError(status: { code?: unknown; message?: unknown }): Error {
    const { origin } = this.url;
    const [code, description] = [String(status.code), JSON.stringify(status.message)];
    if (FINAL_CODES.includes(code)) return new RefusalError(origin, code, description);
    return new (ERROR_CLASSES.get(code) ?? Error)(`${origin} answered ${JSON.stringify(code)}: ${description}`);
  }

  #explainError(error: NodeJS.ErrnoException): Error {
    const { origin, host } = this.url;
    if (error instanceof UnknownServerError) return error;
    if (error.code?.endsWith?.("ALERT_BAD_CERTIFICATE")) {
      return new RefusalError(origin, "unauthenticated", "the key is not a current payment key of the signer");
    }
    const isProtocolError = !this.#credential && ["ERR_HTTP2_ERROR", "ECONNRESET"].includes(error.code ?? "");
    const hint = isProtocolError
      ? `; the client needs HTTP/2, and the endpoint https://${host} if the validator requires TLS`
      : "";
    return new Error(`${origin}: ${error.message}${hint}`, { cause: error });
  }
}
