package org.signonce.simulator.network;

/** The rules that the monitors check besides the promises P1 to P4. A violation's message starts with the rule's name. */
enum Rule {
    /** P5: below 2k - n colluders, an accepted payment is paid in full. */
    PAID_IN_FULL,
    /** The ledger registers no committee and creates no lock below the floor on 2k - n or the minimum bond. */
    COMMITTEE_POLICY,
    /** The ledger creates no lock above the issuer's limit. */
    LOCK_LIMIT,
    /** Where 2k - n is below 3, coins get no honest vote and no acceptance from 5 s after their certificate's receipt. */
    SETTLED_COINS,
    /** The settlement feed lets guarantors forget only coins that a certificate, a release or a reclaim has consumed. */
    TREE_RECEIPTS,
    /** A payment cannot be moved inside its reversal window. */
    RESERVE,
    /** A refund, and a reversal inside the window, never become a debt. */
    FUNDED_REFUND,
    /** An account keeps its acquirer for ever. */
    ONE_ACQUIRER,
    /** No reserve expires from the revocation of a reversal key until one window after its rotation. */
    EXTENDED_RESERVE,
    /** A hold closes once: as each final answer to a capture or cancellation has said, or else at its expiry. */
    HOLD_CLOSES_ONCE,
    /** A bank reference mints once in the network, and redeems once for each account. */
    BANK_REFERENCE_ONCE,
    /** A minting key mints within its cap, and nothing after its revocation. */
    MINT_AUTHORITY,
    /** The statement lists exactly the mints and redemptions that have receipts, and they explain the outstanding money. */
    MONEY_SUPPLY,
    /** A reversal cancels only the tap that it names. */
    NAMED_REVERSAL,
    /** Below 2k - n colluders, no gateway accepts a payment after the final answer to its reversal. */
    FINAL_REVERSAL,
    /** The ledger hands a gateway only spends that its acquirer has reversed, and whose certificates it lacks. */
    VOIDED_SPEND_LIST,
    /** Below 2k - n colluders, no spend gets both an acceptance and a final refusal, in either order, unless it is reversed. */
    ACCEPTED_RETRY,
    /** A gateway group accepts one spend for each payment ID. */
    UNIQUE_PAYMENT_ID,
    /** Live locks pay every coin of a certificate that no earlier certificate consumed. */
    PARTIAL_PAYMENT,
    /** Bonds pay the claims of accepted payments before all others. */
    CLAIM_RANK,
    /** An unpaid claim is against every operator that voted for it, in any of its certificates, and for a spend that took its coins. */
    LIABLE_BONDS,
    /** A gateway does not count the votes of an operator whose conviction it or its group has stored. */
    STORED_CONVICTIONS,
    /** From 5 s after its revocation, no gateway counts a voting key for a payment to another key. */
    REVOKED_KEYS,
    /** Only an owner's current recovery key recovers it, or names its next recovery key. */
    RECOVERY_KEY,
    /** 10 s after the batch of a recovery or a freeze, the covered locks hold no coin that their owner could pay with. */
    RECALLED_LOCKS,
    /** An honest operator that holds a restriction gives no new spend of its locks a vote, and without faults it holds one after 3 s. */
    RESTRICTED_VOTES,
    /** From the seal of that batch on, the owner's key debits nothing. */
    RESTRICTED_KEY,
    /** A recovery moves all of its owner's money to the new key, apart from coins that a spend holds. */
    RECOVERED_FUNDS,
    /** A recovery moves nothing while its owner is frozen. */
    FREEZE_OUTRANKS_RECOVERY,
    /** A freeze leaves the locks that precede the first compliance key. */
    FREEZE_SCOPE,
    /** Coins that no two undecided spends contest return to their owner without a reclaim. */
    NO_STRANDED_COINS;

    @SuppressWarnings("AnnotateFormatMethod") // The module does not depend on Error Prone's annotations.
    String describeViolation(String format, Object... arguments) {
        return name() + ": " + format.formatted(arguments);
    }
}
