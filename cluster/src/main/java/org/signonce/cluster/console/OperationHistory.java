package org.signonce.cluster.console;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.cluster.console.Snapshot.OperationView;
import org.signonce.cluster.console.Snapshot.OperatorView;

/** Keeps the finished shard moves that the console has seen, because a controller knows only those that it has led. Not thread-safe. */
final class OperationHistory {
    private static final int MAX_OPERATIONS_PER_OPERATOR = 32;

    private final Map<String, List<OperationView>> operationsByOperator = new HashMap<>();

    OperatorView addEarlierOperations(OperatorView operator) {
        Set<String> currentIds =
                operator.operations().stream().map(OperationView::id).collect(Collectors.toSet());
        List<OperationView> earlier = operationsByOperator.getOrDefault(operator.name(), List.of()).stream()
                .filter(operation -> !operation.state().equals("running") && !currentIds.contains(operation.id()))
                .toList();
        int excessCount = Math.max(0, earlier.size() + currentIds.size() - MAX_OPERATIONS_PER_OPERATOR);
        List<OperationView> operations = Stream.concat(
                        earlier.stream().skip(excessCount), operator.operations().stream())
                .toList();
        operationsByOperator.put(operator.name(), operations);
        return new OperatorView(operator.name(), operator.health(), operator.state(), operator.shards(), operations);
    }
}
