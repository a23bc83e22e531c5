import { fetchPeerRecords, readApiAddress, verifyApiAddress, type ApiAddress } from "./api_address.js";
import { decode } from "./codec.js";
import type { Credential } from "./credential.js";
import { Endpoint, parseEndpoint } from "./endpoint.js";
import type { EndpointSource } from "./failover.js";
import { decodeBase64, type ListApiAddressesResponse } from "./messages.js";
import type { Verifier } from "./verifier.js";

/** Refreshes come at intervals that double from the first to the second, and at the first during an outage. */
const MIN_REFRESH_INTERVAL_MS = 2000;
const MAX_REFRESH_INTERVAL_MS = 300_000;
const FETCH_TIMEOUT_MS = 2000;
/** How many APIs, or peer ports, one refresh asks at once. */
const LISTING_COUNT = 2;
const PEER_SEARCH_COUNT = 8;
/** Round trips that differ by less count as equal, so that the clients of a site spread over its validators. */
const DISTANCE_STEP_MS = 15;
const OTHER_SITE_ROUND_TRIP_MS = 300;
const MAX_VALIDATORS = 2000;

interface PublishedEndpoint {
  record: ApiAddress;
  endpoint: Endpoint;
  tieBreaker: number;
}

export interface DirectoryOptions {
  verifier: Verifier;
  signer: string;
  endpoints: readonly string[];
  disableFallback: boolean;
}

/** A time that has not passed comes from a clock that was ahead, and does not order the records of a firm. */
function isReplacedBy(known: ApiAddress, next: ApiAddress): boolean {
  if (known.body.equals(next.body)) return false;
  return known.issuedAtMs < next.issuedAtMs || known.issuedAtMs > Date.now() || !known.key.equals(next.key);
}

/** The configured endpoints, followed by those that the firms have published, nearest first. It runs no timer. */
export class Directory implements EndpointSource {
  readonly #configured: Endpoint[];
  /** By firm. */
  readonly #published = new Map<string, PublishedEndpoint>();
  #ranked: Endpoint[];
  readonly #fetches = new Set<AbortController>();
  #refreshCount = 0;
  #refreshedAtMs = -Infinity;
  #searchedAtMs = -Infinity;

  constructor(
    private readonly options: DirectoryOptions,
    private readonly credential: Credential,
  ) {
    const urls = new Set(options.endpoints.map((address) => parseEndpoint(address).href));
    this.#ranked = this.#configured = [...urls].map((url) => new Endpoint(new URL(url), credential));
    for (const endpoint of this.#configured) endpoint.isConfigured = true;
  }

  get isSearching(): boolean {
    return this.#fetches.size > 0 && this.#published.size === 0;
  }

  listEndpoints(): Endpoint[] {
    const nowMs = performance.now();
    const demoted = this.#ranked.filter(({ demotedUntilMs }) => demotedUntilMs > nowMs);
    const endpoints = [...this.#ranked.filter(({ demotedUntilMs }) => demotedUntilMs <= nowMs), ...demoted];
    const intervalMs = Math.min(MIN_REFRESH_INTERVAL_MS * 2 ** (this.#refreshCount - 1), MAX_REFRESH_INTERVAL_MS);
    if (!this.options.disableFallback && nowMs >= this.#refreshedAtMs + intervalMs) {
      [this.#refreshedAtMs, this.#refreshCount] = [nowMs, this.#refreshCount + 1];
      for (const endpoint of endpoints.slice(0, LISTING_COUNT))
        this.#startFetch((signal) => this.#fetchList(endpoint, signal));
    }
    return endpoints;
  }

  /** Reads addresses from the peer ports of a few validators, half of them in the own site. */
  reportOutage(): void {
    const nowMs = performance.now();
    if (this.options.disableFallback || nowMs < this.#searchedAtMs + MIN_REFRESH_INTERVAL_MS) return;
    [this.#searchedAtMs, this.#refreshCount] = [nowMs, 1];
    const ownSite = this.#findOwnSite();
    const shuffled = this.options.verifier
      .getLatestEpoch()
      .validators.map((validator) => ({ ...validator, order: Math.random() }))
      .sort((left, right) => left.order - right.order);
    const near = shuffled.filter(({ site }) => site === ownSite).slice(0, PEER_SEARCH_COUNT / 2);
    for (const { site, peerAddress } of [...new Set([...near, ...shuffled])].slice(0, PEER_SEARCH_COUNT)) {
      this.#startFetch(async (signal) => {
        const roundTripMs = site === ownSite ? 0 : OTHER_SITE_ROUND_TRIP_MS;
        for (const record of await fetchPeerRecords(peerAddress, signal)) this.#addRecord(record, roundTripMs);
      });
    }
  }

  closeConnections(): void {
    for (const controller of this.#fetches) controller.abort();
    for (const endpoint of this.#ranked) endpoint.closeConnection();
  }

  #findOwnSite(): string {
    const { verifier, signer } = this.options;
    return verifier.getLatestEpoch().validators.find(({ name }) => name === signer)?.site ?? "";
  }

  /**
   * A failure is ignored: the next refresh repeats the fetch, and the caller reports the errors of its own attempts.
   */
  #startFetch(fetchRecords: (signal: AbortSignal) => Promise<void>): void {
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), FETCH_TIMEOUT_MS);
    this.#fetches.add(controller);
    fetchRecords(controller.signal)
      .catch(() => {})
      .finally(() => {
        this.#fetches.delete(controller);
        clearTimeout(timer);
        this.#rankEndpoints();
      });
  }

  /** Records prove themselves, so they may come from any server. */
  async #fetchList(endpoint: Endpoint, signal: AbortSignal): Promise<void> {
    const request = { site: this.#findOwnSite() };
    const { addresses = [] } = await endpoint.callMethod<ListApiAddressesResponse>(
      "ListApiAddresses",
      request,
      signal,
      () => true,
    );
    for (const { record, round_trip_us: roundTripUs } of addresses.slice(0, MAX_VALIDATORS)) {
      const roundTripMs = Math.min(Math.max(Number(roundTripUs) / 1000 || 0, 0), 1000);
      this.#addRecord(decode(decodeBase64(record), readApiAddress), roundTripMs);
    }
  }

  #addRecord(record: ApiAddress, roundTripMs: number): void {
    const { verifier } = this.options;
    let entry = this.#published.get(record.firm);
    if (!entry || isReplacedBy(entry.record, record)) {
      let url: URL;
      try {
        url = verifyApiAddress(record, verifier.chainId, verifier.getLatestEpoch());
      } catch {
        return; // It may belong to another epoch; the other records of its list still count.
      }
      const endpoint = this.#ranked.find((known) => known.url.href === url.href) ?? new Endpoint(url, this.credential);
      entry = { record, endpoint, tieBreaker: Math.random() };
      this.#published.set(record.firm, entry);
    }
    entry.endpoint.estimatedRoundTripMs = roundTripMs;
  }

  #rankEndpoints(): void {
    const { validators } = this.options.verifier.getLatestEpoch();
    const getRank = ({ endpoint, tieBreaker }: PublishedEndpoint) =>
      Math.floor(endpoint.estimatedRoundTripMs / DISTANCE_STEP_MS) + tieBreaker;
    const published = [...this.#published.values()]
      .filter(({ record }) => validators.some(({ consensusKey }) => consensusKey.equals(record.key)))
      .sort((left, right) => getRank(left) - getRank(right));
    this.#ranked = [...new Set([...this.#configured, ...published.map(({ endpoint }) => endpoint)])];
  }
}
