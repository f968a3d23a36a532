package org.signonce.testkit.terminal;

import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;

/** A load thread's own production {@link TerminalHost}, with a log file and one connection to each gateway. */
public final class SharedHost {
    /** Taps start once per tick. The log may be written more often, so that their intents do not wait a second time. */
    private static final int WRITES_PER_TICK = 4;

    private final TerminalEnvironment environment;
    private final TerminalHost host;
    private final GatewayClient client;

    SharedHost(TerminalContext context) {
        this.environment =
                new TerminalEnvironment(context, context.environment().getStorage(), /* splitsPaymentBatches= */ false);
        this.client = new GatewayClient(environment);
        TerminalConfig config = TerminalConfig.DEFAULT
                .withFlushIntervalMicros(context.traffic().terminalFlushIntervalMicros() / WRITES_PER_TICK)
                .withThrottle(context.traffic().terminalThrottle());
        this.host = TerminalHost.open(
                environment,
                context.directory(),
                config,
                (_, _) -> null,
                HostedTerminal.createObserver(context.listener()::onSent, context.listener()));
    }

    public TerminalHost getHost() {
        return host;
    }

    /** Returns a client on the host's connections, for requests that bypass its routing. */
    public GatewayClient getClient() {
        return client;
    }

    TerminalEnvironment getEnvironment() {
        return environment;
    }
}
