package org.signonce.client.api;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hc.client5.http.DnsResolver;

/** Gives up on a slow lookup, so that the next gateway is tried. The lookup continues, and a later call takes its result. */
final class TimedDnsResolver implements DnsResolver {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final DnsResolver delegate;
    private final Map<String, FutureTask<InetAddress[]>> lookupsByHost = new HashMap<>();

    TimedDnsResolver(DnsResolver delegate) {
        this.delegate = delegate;
    }

    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
        FutureTask<InetAddress[]> lookup = lookupsByHost.computeIfAbsent(host, this::startLookup);
        try {
            InetAddress[] addresses = lookup.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            lookupsByHost.remove(host);
            return addresses;
        } catch (ExecutionException exception) {
            lookupsByHost.remove(host);
            throw new UnknownHostException("cannot resolve "
                    + Objects.requireNonNull(exception.getCause()).getMessage());
        } catch (TimeoutException _) {
            throw new UnknownHostException("the name server has not answered for " + host);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new UnknownHostException("the lookup of " + host + " was interrupted");
        }
    }

    @Override
    public String resolveCanonicalHostname(String host) {
        return host;
    }

    private FutureTask<InetAddress[]> startLookup(String host) {
        var lookup = new FutureTask<>(() -> delegate.resolve(host));
        Thread.ofPlatform().name("resolver").daemon().start(lookup);
        return lookup;
    }
}
