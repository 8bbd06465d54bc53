package io.froe.storage.range.state;

/** The outcome of {@link RangeStateMachine#beginTransaction}. */
public sealed interface TransactionStart
    permits RowTransaction, AdmissionDecision.Duplicate, AdmissionDecision.RowLocked {}
