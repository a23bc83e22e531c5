// Counts the validators behind the answers of one call. Neither a URL nor an Endpoint identifies a server: it can have
// several addresses and two keys, and a load balancer can give each connection to another one.
import type { Endpoint } from "./endpoint.js";

interface ResponseSource {
  endpoint: Endpoint;
  validatorName: string;
}

/** Estimates the distinct validators among endpoints. It only selects a timeout, so an unidentified server counts. */
export function countCandidates(endpoints: readonly Endpoint[]): number {
  return new Set(endpoints.map(({ validatorName, url }) => validatorName ?? url.href).filter(Boolean)).size;
}

export class ConfirmationTracker {
  /** The first answer of each validator. An observer lags, so it is not listed, nor is an unidentified server. */
  readonly #sources: ResponseSource[] = [];

  /**
   * Reports false if TLS shows that validatorName has answered before. A plaintext answer is kept, since the first
   * server may have claimed its name.
   */
  recordAnswer(endpoint: Endpoint, validatorName: string | undefined): boolean {
    if (!validatorName) return true;
    const first = this.#sources.find((source) => source.validatorName === validatorName)?.endpoint;
    if (!first) this.#sources.push({ endpoint, validatorName });
    else if (first.url.href !== endpoint.url.href) endpoint.recordFailure();
    return !first || first.isPlaintext || endpoint.isPlaintext;
  }

  /** A plaintext server can claim another name on each connection, so the answers from one plaintext URL count once. */
  countValidators(): number {
    const getOrigin = ({ endpoint, validatorName }: ResponseSource) =>
      endpoint.isPlaintext ? endpoint.url.href : validatorName;
    return new Set(this.#sources.map(getOrigin)).size;
  }

  /** Reports whether two names have answered at the URL of endpoint, so that no further answer from it can count. */
  hasExhaustedUrl({ url }: Endpoint): boolean {
    return this.#sources.filter(({ endpoint }) => endpoint.url.href === url.href).length >= 2;
  }
}
