package org.signonce.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Maps a method and a path to a handler. */
final class Router {
    /**
     * Validates a request and returns the action that answers it. An exception during validation fails only the request.
     * The action runs as a task of the node, so an exception there halts the node like any violated invariant.
     */
    @FunctionalInterface
    interface RequestHandler {
        Consumer<Exchange> prepareAction(ApiRequest request);
    }

    record Match(RequestHandler handler, String pathId) {}

    private record Route(HttpMethod method, Pattern path, RequestHandler handler) {}

    private final List<Route> routes = new ArrayList<>();

    /** {@code pathTemplate} may contain one {@code {id}} segment. */
    Router addRoute(HttpMethod method, String pathTemplate, RequestHandler handler) {
        routes.add(new Route(method, Pattern.compile(pathTemplate.replace("{id}", "([^/]+)")), handler));
        return this;
    }

    Match matchRoute(HttpMethod method, String path) {
        for (Route route : routes) {
            Matcher matcher = route.path().matcher(path);
            if (route.method().equals(method) && matcher.matches()) {
                return new Match(route.handler(), matcher.groupCount() == 0 ? "" : matcher.group(1));
            }
        }
        throw new ApiException(new ApiError(
                404, "route_not_found", "the API has no operation %s %s".formatted(method, path), null, false));
    }
}
