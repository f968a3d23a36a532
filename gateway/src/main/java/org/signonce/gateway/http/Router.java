package org.signonce.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.signonce.protocol.api.gateway.AcquirerKey;

/** Maps a method and a path to a handler. */
final class Router {
    private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/]*");

    /**
     * Validates a request and returns the action that answers it. An exception during validation fails only the request.
     * The action runs as a task of the node, so an exception there halts the node like any violated invariant.
     */
    @FunctionalInterface
    interface RequestHandler {
        Consumer<Exchange> prepareAction(ApiRequest request);
    }

    record Match(RequestHandler handler, String pathId, boolean needsLease) {}

    /** @param scopes of an acquirer's key, any of which admits it; empty for a merchant's route */
    private record Route(HttpMethod method, Pattern path, Set<AcquirerKey.Scope> scopes, RequestHandler handler) {
        void requireAccess(ApiCaller caller) {
            switch (caller) {
                case ApiCaller.Merchant _
                when !scopes.isEmpty() -> throw new ApiException(ApiError.ACQUIRER_KEY_REQUIRED);
                case ApiCaller.Merchant _ -> {}
                case ApiCaller.Acquirer _ when scopes.isEmpty() -> throw new ApiException(ApiError.NO_ACQUIRER_ROUTE);
                case ApiCaller.Acquirer(AcquirerKey key) -> {
                    if (Collections.disjoint(scopes, key.scopes())) {
                        throw new ApiException(ApiError.ofMissingScope(scopes));
                    }
                }
            }
        }
    }

    private final List<Route> routes = new ArrayList<>();
    private final Set<String> leaseExemptPaths = new HashSet<>();

    /** {@code pathTemplate} may contain one {@code {id}} segment. */
    Router addRoute(HttpMethod method, String pathTemplate, RequestHandler handler) {
        return addAcquirerRoute(method, pathTemplate, Set.of(), handler);
    }

    /** Adds a route for the acquirer's keys that have one of {@code scopes}. */
    Router addAcquirerRoute(
            HttpMethod method, String pathTemplate, Set<AcquirerKey.Scope> scopes, RequestHandler handler) {
        routes.add(new Route(method, Pattern.compile(pathTemplate.replace("{id}", "([^/]+)")), scopes, handler));
        return this;
    }

    /** Serves a POST to one of {@code paths} even while the gateway has no {@linkplain TokenAuthority#hasLease lease}. */
    Router exemptFromLease(String... paths) {
        leaseExemptPaths.addAll(List.of(paths));
        return this;
    }

    /** Treats HEAD as GET, and an absolute-form {@code target} as its path. */
    Match matchRoute(ApiCaller caller, HttpMethod method, String target) {
        String path = target.startsWith("/") ? target : ORIGIN.matcher(target).replaceFirst("");
        HttpMethod routedMethod = method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method;
        for (Route route : routes) {
            Matcher matcher = route.path().matcher(path);
            if (route.method().equals(routedMethod) && matcher.matches()) {
                route.requireAccess(caller);
                return new Match(
                        route.handler(),
                        matcher.groupCount() == 0 ? "" : matcher.group(1),
                        !method.equals(HttpMethod.POST) || !leaseExemptPaths.contains(path));
            }
        }
        String allowedMethods = routes.stream()
                .filter(route -> route.path().matcher(path).matches())
                .map(route -> route.method().equals(HttpMethod.GET)
                        ? "GET, HEAD"
                        : route.method().name())
                .collect(Collectors.joining(", "));
        if (!allowedMethods.isEmpty()) {
            throw new ApiException(ApiError.ofWrongMethod(allowedMethods));
        }
        throw new ApiException(new ApiError(
                404, "route_not_found", "the API has no operation %s %s".formatted(method, path), null, false));
    }
}
