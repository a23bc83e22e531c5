// An import consumes a reference as a blinded key. The alias makes an operation with that reference as its ID consume
// the same key. See journal/decisions/protocol-5/chosen-ids-and-keys.md.
import { awaitSharedRead, type SharedRead } from "./deadlines.js";
import { DERIVED_KEY_PATTERN, deriveReferenceKey, isUuid, needsIdAlias } from "./identity.js";
import { mergeDetails, type Blinder, type Keyring } from "./keyring.js";
import type { Network } from "./network.js";
import { getAccountOwner, listIdentifiers, type Operation, type OperationFields } from "./operation.js";
import { IDENTITY_PROTOCOL_VERSION } from "./protocol.js";
import { fetchBlindingKey } from "./state_reads.js";

/** The age at which a declaration is read again, where no refusal would report its change. */
export const MAX_DECLARATION_AGE_MS = 30_000;

/** The result of one read of the firm's declaration. */
interface BlindingState {
  requestedAtMs: number;
  keyPrefix: number;
  /** Undefined if the keyring lacks the secret. */
  blinder?: Blinder;
}

/** Reports whether the caller of operation has derived its keys as an import does, and searched its history for them. */
export function isCheckedByCaller({ id, checkedThroughMs, keys = [], legs = [] }: OperationFields): boolean {
  const isReferenceKey = (key: string) => DERIVED_KEY_PATTERN.test(key) || (isUuid(id) && key === id.toLowerCase());
  return checkedThroughMs !== undefined && (keys.some(isReferenceKey) || legs.some((leg) => leg.keys));
}

export function removeAlias({ alias: _alias, ...rest }: Operation): Operation {
  return rest as Operation;
}

/** Gives chosen IDs their alias. It keeps a declaration until the ledger refuses an alias as stale. */
export class AliasDeriver {
  #state: BlindingState | undefined;
  #fetch: SharedRead<BlindingState> | undefined;

  constructor(
    private readonly options: { signer: string; publicMemos: boolean },
    private readonly network: Network,
    private readonly keyring: Keyring,
  ) {}

  /**
   * Returns operation with its alias, if the client can derive one. The alias of a leg is part of its group's digest,
   * so it is added only to a leg whose encryption changes that digest anyway.
   */
  async addAliases(operation: Operation, deadlineMs: number): Promise<Operation> {
    if (isCheckedByCaller(operation)) return operation;
    if (operation.kind === "group" && operation.legs && !this.options.publicMemos) {
      const legs = operation.legs.map((leg) => (mergeDetails(leg) ? this.#addAlias(leg, deadlineMs) : leg));
      operation = { ...operation, legs: await Promise.all(legs) };
    }
    return this.#addAlias(operation, deadlineMs);
  }

  /** Makes the next alias read the declaration again, unless that has been read since timeMs. */
  discardDeclaration(timeMs: number): void {
    if (this.#state && this.#state.requestedAtMs < timeMs) this.#state = undefined;
  }

  /**
   * Reports whether the ledger would refuse one of operations for a stale alias, and execute a later one that has none.
   * For such a batch it reads the declaration at the latest height.
   */
  async wouldLoseOrder(operations: readonly OperationFields[], deadlineMs: number): Promise<boolean> {
    const prefixes = operations.map(({ alias }) => alias?.blindingKeyPrefix ?? 0);
    const firstIndex = prefixes.findIndex(Boolean);
    if (firstIndex < 0 || prefixes.slice(firstIndex).every((prefix) => prefix === prefixes[firstIndex])) return false;
    await this.network.confirmHeight(deadlineMs);
    const { keyPrefix } = await this.#fetchState(deadlineMs);
    return prefixes.some((prefix) => prefix !== 0 && prefix !== keyPrefix);
  }

  /** Reports whether key is the alias of signer's id: a UUID in lower case, or blinded by a secret of the keyring. */
  isAliasOf(signer: string, id: string, key: string): boolean {
    if (isUuid(id) && key === id.toLowerCase()) return true;
    // Release 0.4.0 kept the padding.
    const isKey = (blinder: Blinder) => [id, id.trim()].some((text) => blinder(signer, text) === key);
    return key.startsWith("key-") && this.keyring.listBlinders().some(isKey);
  }

  async #addAlias<T extends Operation>(operation: T, deadlineMs: number): Promise<T> {
    const { signer } = this.options;
    const { id, debit, legs = [] }: OperationFields = operation;
    const isOtherPayers = typeof debit === "string" && getAccountOwner(debit) !== signer;
    if (operation.alias || !needsIdAlias(operation) || isOtherPayers) return operation;
    if (!(await this.#hasDeclarations(deadlineMs))) return operation;
    const { keyPrefix, blinder } = await this.#getState(deadlineMs);
    const key = deriveReferenceKey(id, (text) => blinder?.(signer, text));
    if (!key || [operation, ...legs].flatMap(listIdentifiers).includes(key)) return operation;
    return { ...operation, alias: { key, blindingKeyPrefix: isUuid(key) ? 0 : keyPrefix } };
  }

  async #hasDeclarations(deadlineMs: number): Promise<boolean> {
    const { verifier } = this.network;
    const isActive = () => verifier.getActiveProtocolVersion() >= IDENTITY_PROTOCOL_VERSION;
    if (!isActive() && !verifier.hasCurrentEpochs(MAX_DECLARATION_AGE_MS)) {
      await this.network.confirmRecentHeight(deadlineMs); // A vote may have activated protocol 5.
    }
    return isActive();
  }

  async #getState(deadlineMs: number): Promise<BlindingState> {
    const state = this.#state;
    if (state && (state.blinder || performance.now() - state.requestedAtMs <= MAX_DECLARATION_AGE_MS)) return state;
    return awaitSharedRead(deadlineMs, () => {
      this.#fetch ??= { deadlineMs, result: this.#fetchState(deadlineMs).finally(() => (this.#fetch = undefined)) };
      return this.#fetch;
    });
  }

  async #fetchState(deadlineMs: number): Promise<BlindingState> {
    const requestedAtMs = performance.now();
    await this.network.confirmRecentHeight(deadlineMs);
    // The first block of protocol 5 adds the declarations.
    if (this.network.getProtocolVersion() < IDENTITY_PROTOCOL_VERSION) {
      await this.network.confirmHeight(deadlineMs, { minHeight: this.network.verifier.getLatestHeight() + 1n });
    }
    const blindingKey = await fetchBlindingKey(this.network, deadlineMs, this.options.signer);
    const blinder = this.keyring.findBlinder(blindingKey);
    return (this.#state = { requestedAtMs, keyPrefix: blindingKey.readUInt32BE(), blinder });
  }
}
