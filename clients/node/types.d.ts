import type {Bigtable} from '@google-cloud/bigtable';

/**
 * Gives all attempts of a write one idempotency token, and its cells without a timestamp one
 * timestamp. A write's timeout or broken connection is then reported 1 s late, when Froe can no
 * longer apply it. This affects every client of `bigtableClass`. Further calls have no effect.
 *
 * @param bigtableClass the `Bigtable` export of `@google-cloud/bigtable`
 * @throws {Error} if `bigtableClass` is from another installed copy than this package's peer
 */
export function enableIdempotencyTokens(bigtableClass: typeof Bigtable): void;
