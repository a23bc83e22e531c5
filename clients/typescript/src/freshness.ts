import { randomBytes } from "node:crypto";
import { HASH_BYTES } from "./codec.js";
import type { Header } from "./commit.js";
import { awaitSharedRead, type SharedRead } from "./deadlines.js";
import { UnavailableError } from "./endpoint.js";
import { requireFormat, requireProof, StaleError } from "./errors.js";
import { NoAnswerError, type Attempt, type FailoverPolicy } from "./failover.js";
import { verifyFreshnessProof } from "./freshness_proof.js";
import { decodeBase64, type StateResponse } from "./messages.js";
import { PendingError } from "./pending_error.js";
import type { Verifier } from "./verifier.js";

/**
 * How long after a height check one validator's freshness proof suffices. Later the verifier may lack an epoch change,
 * and the retired keys that it trusts could sign a false proof.
 */
const EPOCH_TRUST_PERIOD_MS = 600_000;

/** Lets a read skip the read barrier, so that a stalled chain serves it too. */
export interface ReadBound {
  /** Accepts any state from this height on. */
  minHeight?: bigint;
  /** Accepts a state that omits the blocks of the last maxStalenessMs. An older one needs the barrier. */
  maxStalenessMs?: number;
}

/** What a FreshnessCheck needs of the Network that owns it. */
export interface HeightSource {
  readonly verifier: Verifier;
  readonly verifiedHeight: bigint;
  checkHeight(deadlineMs: number): Promise<void>;
  collectAnswers<T>(
    policy: Pick<FailoverPolicy, "deadlineMs" | "needsConfirmation">,
    call: (attempt: Attempt) => Promise<T>,
  ): Promise<T[]>;
  callMethod<Response>(attempt: Attempt, method: string, request: object): Promise<Response>;
  verifyCommit(attempt: Attempt, encoded: string | undefined, minHeight: bigint): Promise<Header>;
  fetchLatestHeader(attempt: Attempt, requiredHeight?: bigint): Promise<Header>;
  fetchEpochChanges(attempt: Attempt): Promise<void>;
}

/** Raises a HeightSource's verified height to the chain's. */
export class FreshnessCheck {
  /** The check that has not started yet, which concurrent reads share. */
  #nextCheck: SharedRead<void> | undefined;
  /** When the last successful check started, on the clock of performance.now. */
  #checkedAtMs = -Infinity;

  constructor(private readonly network: HeightSource) {}

  async confirmHeight(deadlineMs: number, bound?: ReadBound): Promise<void> {
    if (bound && (await this.#reachBound(deadlineMs, bound))) return;
    const scheduleCheck = () =>
      new Promise(setImmediate).then(async () => {
        this.#nextCheck = undefined;
        await this.network.checkHeight(deadlineMs);
      });
    await awaitSharedRead(deadlineMs, () => (this.#nextCheck ??= { deadlineMs, result: scheduleCheck() }));
  }

  /** Is confirmHeight with a check of its own. */
  async checkHeight(deadlineMs: number): Promise<void> {
    const startedAtMs = performance.now();
    try {
      await this.#askValidators(deadlineMs, (attempt) => this.#fetchCurrentHeight(attempt));
    } catch (error) {
      if (!(error instanceof PendingError && error.cause instanceof NoAnswerError)) throw error;
      // In a stall, the deadline can precede a validator's refusal.
      throw new PendingError([], new StaleError("no validator has proven the chain's height in time"));
    }
    this.#checkedAtMs = Math.max(this.#checkedAtMs, startedAtMs);
    this.network.verifier.heightConfirmedAtMs = performance.now();
  }

  #askValidators<T>(deadlineMs: number, call: (attempt: Attempt) => Promise<T>): Promise<T[]> {
    const hasTrustedEpoch = performance.now() - this.network.verifier.heightConfirmedAtMs < EPOCH_TRUST_PERIOD_MS;
    return this.network.collectAnswers({ deadlineMs, needsConfirmation: !hasTrustedEpoch }, call);
  }

  /** Reports whether the verified height meets bound without a barrier. */
  async #reachBound(deadlineMs: number, { minHeight = 0n, maxStalenessMs = 0 }: ReadBound): Promise<boolean> {
    requireFormat(minHeight >= 0n, `minHeight ${minHeight} must not be negative`);
    requireFormat(maxStalenessMs >= 0, `maxStalenessMs ${maxStalenessMs} must not be negative`);
    if (minHeight === 0n && maxStalenessMs === 0) return false;
    const isRecent = maxStalenessMs === 0 || performance.now() - this.#checkedAtMs <= maxStalenessMs;
    if (isRecent && this.network.verifiedHeight >= (minHeight || 1n)) return true;
    const fetchHeader = (attempt: Attempt) => this.network.fetchLatestHeader(attempt, minHeight || 1n);
    const agesMs = (await this.#askValidators(deadlineMs, fetchHeader)).map(
      ({ timeMs }) => Date.now() - Number(timeMs),
    );
    return isRecent || agesMs.some((ageMs) => ageMs >= 0 && ageMs <= maxStalenessMs); // A future time bounds no age.
  }

  async #fetchCurrentHeight(attempt: Attempt): Promise<void> {
    await this.#fetchProvenHeight(attempt).catch((error: unknown) => {
      throw error instanceof UnavailableError ? new StaleError(error.message, { cause: error }) : error;
    });
  }

  async #fetchProvenHeight(attempt: Attempt): Promise<void> {
    const { network } = this;
    const { verifier, verifiedHeight } = network;
    const nonce = randomBytes(HASH_BYTES);
    const request = { nonce: nonce.toString("base64") };
    const { tip, proof } = await network.callMethod<StateResponse>(attempt, "GetFreshnessProof", request);
    const header = await network.verifyCommit(attempt, tip?.commit, verifiedHeight);
    if (!this.#hasAnnouncedEpoch(header)) await network.fetchEpochChanges(attempt);
    requireProof(
      this.#hasAnnouncedEpoch(header),
      `the validator does not supply the epoch that block ${header.height} announces`,
    );
    const { validators } = verifier.getEpochAt(header.height + 1n);
    verifyFreshnessProof(decodeBase64(proof), verifier.getIncarnationId(), nonce, header.height, validators);
  }

  #hasAnnouncedEpoch({ height, nextEpochHash }: Header): boolean {
    const { verifier } = this.network;
    for (let epoch = verifier.getLatestEpoch(); ; epoch = verifier.getEpochAt(epoch.startHeight - 1n)) {
      if (epoch.hash.equals(nextEpochHash)) return true;
      if (epoch.startHeight <= height) return false;
    }
  }
}
