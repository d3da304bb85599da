//! What the broker was asked to keep for this collector, and what follows from its answer to a new connection.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Session {
    /// Those that the broker has granted.
    topics: Vec<String>,
    /// Those that it may still send messages of.
    former_topics: Vec<String>,
    /// The broker has forgotten the topics, and has not granted them again.
    is_lost: bool,
}

/// One connection's.
#[derive(Debug)]
pub struct Plan {
    pub unsubscribe: Vec<String>,
    /// The broker has dropped what was published meanwhile.
    pub has_lost_messages: bool,
    /// Until the subscription is granted.
    pub meanwhile: Session,
    /// Once the subscription is granted.
    pub session: Session,
    earlier: Session,
}

impl Session {
    /// One of which nothing was noted, so that it may have any topic.
    pub fn unknown() -> Self {
        Self { former_topics: vec!["#".into()], ..Self::default() }
    }

    pub fn plan(self, topics: &[String], is_present: bool) -> Plan {
        let kept = Vec::from_iter(topics.iter().filter(|it| is_present && self.topics.contains(it)).cloned());
        let others =
            Vec::from_iter(self.topics.iter().chain(&self.former_topics).filter(|it| !kept.contains(it)).cloned());
        let former_topics = Vec::from_iter(others.iter().filter(|it| is_present && !topics.contains(it)).cloned());
        let is_lost = self.is_lost || (!is_present && self != Self::default());
        Plan {
            unsubscribe: former_topics.clone(),
            has_lost_messages: is_lost,
            meanwhile: Self { topics: kept, former_topics: others, is_lost },
            session: Self { topics: topics.to_vec(), former_topics, is_lost: false },
            earlier: self,
        }
    }
}

impl Plan {
    /// A retained message of a topic that was collected before has had its turn, and may have been withdrawn since.
    pub fn wants(&self, topic: &str, is_retained: bool) -> bool {
        let has = |filters: &[String]| filters.iter().any(|filter| matches(topic, filter));
        let is_stale = is_retained && (has(&self.earlier.topics) || has(&self.earlier.former_topics));
        !is_stale && (has(&self.session.topics) || !has(&self.session.former_topics))
    }
}

fn matches(topic: &str, filter: &str) -> bool {
    let shared = filter.strip_prefix("$share/").and_then(|rest| Some(rest.split_once('/')?.1));
    let filter = shared.or(filter.strip_prefix("$queue/")).unwrap_or(filter);
    // The library matches no topic that begins with a dollar.
    rumqttc::matches(topic.trim_start_matches('$'), filter.trim_start_matches('$'))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(session: Session, topic: &str, is_present: bool) -> Plan {
        session.plan(&[topic.into()], is_present)
    }

    /// As when it was killed between its saves, or its queue filled while the collector was away.
    #[test]
    fn known_issue_a_broker_that_has_the_session_is_taken_to_have_all_its_messages() {
        let earlier = plan(Session::default(), "meters/+", false).session;
        assert!(!plan(earlier, "meters/+", true).has_lost_messages);
    }

    #[test]
    fn a_session_of_which_nothing_was_noted_may_have_had_any_topic() {
        let kept = plan(Session::unknown(), "$share/boxes/meters/+", true);
        assert!(!kept.has_lost_messages);
        assert!(kept.wants("meters/a", false) && !kept.wants("meters/a", true) && !kept.wants("bench/a", false));
        assert!(!plan(kept.session, "meters/+", true).wants("bench/a", false));
        assert!(plan(Session::unknown(), "meters/+", false).has_lost_messages);
    }
}
