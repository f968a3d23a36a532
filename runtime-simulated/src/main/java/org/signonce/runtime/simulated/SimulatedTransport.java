package org.signonce.runtime.simulated;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.transport.Transport;
import org.signonce.runtime.transport.Transport.ReplyChannel;

/** Connects one process to the simulated network. A machine with power but no process refuses connections. */
final class SimulatedTransport implements Transport {
    private final Simulation simulation;
    private final SimulatedEnvironment environment;
    private final Endpoint localEndpoint;
    private final Caller caller;
    private final Set<Exchange> unansweredExchanges = new LinkedHashSet<>();

    SimulatedTransport(Simulation simulation, SimulatedEnvironment environment) {
        this.simulation = simulation;
        this.environment = environment;
        this.localEndpoint = environment.getMachine().getEndpoint();
        String organization = environment.getMachine().getOrganization();
        this.caller = new Caller(
                organization,
                organization == null ? null : localEndpoint.host(),
                simulation.getNetwork().createConnectionId());
    }

    @Override
    public Cancellable send(Endpoint endpoint, EncodedRequest<?> request, Consumer<CallResult<byte[]>> onReply) {
        if (!environment.isStopped()) {
            environment.chargeMessage(request.body().length);
            Message message = new Message(localEndpoint, endpoint, simulation.getNetworkId(), request, null);
            simulation.getNetwork().transmit(message, () -> new Exchange(endpoint, request, onReply).deliver());
        }
        return Cancellable.NONE;
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        // The simulation has no certificates: an endpoint matches a machine only if the organization is equal.
    }

    /** Fails the requests that this process has received and not answered, as closing its sockets would. */
    void resetConnections() {
        List.copyOf(unansweredExchanges).forEach(exchange -> exchange.refuse("connection reset"));
    }

    private static int countBodyBytes(CallResult<byte[]> reply) {
        return reply instanceof CallResult.Success<byte[]> success ? success.value().length : 0;
    }

    /** One delivery of a request that this process sent. */
    private final class Exchange implements ReplyChannel {
        private final Endpoint serverEndpoint;
        private final EncodedRequest<?> request;
        private final Consumer<CallResult<byte[]>> onReply;
        private @Nullable SimulatedEnvironment server;
        private long arrivalNanos;

        private Exchange(Endpoint serverEndpoint, EncodedRequest<?> request, Consumer<CallResult<byte[]>> onReply) {
            this.serverEndpoint = serverEndpoint;
            this.request = request;
            this.onReply = onReply;
        }

        private void deliver() {
            SimulatedMachine machine = simulation.getMachines().get(serverEndpoint);
            SimulatedEnvironment process = machine == null ? null : machine.getEnvironment();
            if (process != null) {
                server = process;
                process.getTransport().unansweredExchanges.add(this);
                arrivalNanos = process.getMonotonicNanos();
                process.dispatchTask(() -> {
                    process.chargeMessage(request.body().length);
                    process.getNetwork()
                            .decodeRequest(caller, request.method().id(), request.body(), this)
                            .run();
                });
            } else if (machine == null || machine.hasPower()) {
                refuse("connection refused");
            }
        }

        private void refuse(String reason) {
            transmitReply(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, serverEndpoint + ": " + reason));
        }

        @Override
        public void send(CallResult<byte[]> reply) {
            if (server != null && !server.isStopped()) {
                server.getTransport().unansweredExchanges.remove(this);
                server.chargeMessage(countBodyBytes(reply));
                transmitReply(reply);
            }
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public boolean isOpen() {
            return !environment.isStopped();
        }

        private void transmitReply(CallResult<byte[]> reply) {
            Message message = new Message(serverEndpoint, localEndpoint, simulation.getNetworkId(), request, reply);
            simulation
                    .getNetwork()
                    .transmit(
                            message,
                            () -> environment.dispatchTask(() -> {
                                environment.chargeMessage(countBodyBytes(reply));
                                onReply.accept(reply);
                            }));
        }
    }
}
