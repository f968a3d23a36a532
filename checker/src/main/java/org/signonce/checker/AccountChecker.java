package org.signonce.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.checker.wire.Bytes32;

/** Collects the account movements and operation IDs of one bucket, and replays each account. */
final class AccountChecker {
    private final CheckContext context;
    private final Map<Bytes32, List<AccountReplay.Movement>> movementsByAccount = new HashMap<>();
    private final Set<Bytes32> operationIds = new HashSet<>();

    AccountChecker(CheckContext context) {
        this.context = context;
    }

    void addMovement(Bytes32 account, AccountReplay.Movement movement) {
        movementsByAccount.computeIfAbsent(account, _ -> new ArrayList<>(2)).add(movement);
    }

    void addOperation(Bytes32 operationId) {
        if (!operationIds.add(operationId)) {
            context.findings().addViolation(Check.OPERATION_REPEATED, "operation %s ran twice", operationId);
        }
    }

    void checkAccounts() {
        movementsByAccount.forEach(
                (account, movements) -> new AccountReplay(context, account).checkMovements(movements));
    }
}
