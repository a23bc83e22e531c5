import { encodeContent, type Operation } from "./operation.js";

/** A retry after this time signs the same operations again, with a later deadline. */
export const BATCH_REUSE_MS = 20_000;
const MAX_ENTRY_COUNT = 65_536;

/** One signed batch. */
export interface SignedCopy {
  operations: readonly Operation[];
  id: Buffer;
  base64: string;
  isVersion2: boolean;
  /** In the chain's time. */
  signedAtMs: number;
}

/** Where the operations of one call start in a batch. */
export interface CopyPosition {
  copy: SignedCopy;
  offset: number;
}

/**
 * The batches of calls that have timed out. A retry sends the same bytes, so validators drop the duplicate, or answer
 * with the result that came too late. See journal/decisions/clients/retry-storm.md.
 */
export class AbandonedCopies {
  /** By the ID of a call's first operation, oldest first. */
  readonly #positions = new Map<string, CopyPosition>();

  addPosition(position: CopyPosition, chainTimeMs: number): void {
    for (const [id, { copy }] of this.#positions) {
      if (this.#positions.size < MAX_ENTRY_COUNT && chainTimeMs <= copy.signedAtMs + BATCH_REUSE_MS) break;
      this.#positions.delete(id);
    }
    this.#positions.set(position.copy.operations[position.offset]!.id, position);
  }

  /** Removes and returns the position of the call that operations repeat, if there is one. */
  takePosition(operations: readonly Operation[]): CopyPosition | undefined {
    const position = this.#positions.get(operations[0]!.id);
    const isEqual = (operation: Operation, index: number) => {
      const earlier = position!.copy.operations[position!.offset + index];
      return earlier !== undefined && encodeContent(earlier).equals(encodeContent(operation));
    };
    if (!position || !operations.every(isEqual)) return undefined;
    this.#positions.delete(operations[0]!.id);
    return position;
  }
}
